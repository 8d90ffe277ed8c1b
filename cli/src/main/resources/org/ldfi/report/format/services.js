// The map of services, one row for each call depth, with the details of the selected service.
/* global createElement, createFieldList, createFindingLinks, createSection, createSvgElement, formatCount, formatNumber,
   formatOwnerLink, renderHardening */
/* exported renderServices, getTileClasses */

/** Above this many services, those in no failing set are drawn without their names. */
const MAX_NAMED_SERVICE_COUNT = 250;
const SERVICE_ANCHOR_PREFIX = 'service-';
const ARROW_KEY_STEPS = {ArrowLeft: -1, ArrowUp: -1, ArrowRight: 1, ArrowDown: 1};

/** Returns the tolerance's rank for sorting, its CSS class and its wording. Only a finished search gives green. */
function classifyTolerance({tolerated_fault_count: count, smallest_set_size: size}, result) {
  if (size !== null) {
    const isExact = count === size - 1;
    const text = size === 1 ? 'no fault' : `${isExact ? '' : 'at most '}${formatCount(size - 1, 'fault')}`;
    return {rank: size, className: `tolerance-${Math.min(size - 1, 2)}`, text};
  }
  if (count === null || count === 0) {
    return {rank: 1000, className: 'neutral', text: 'not determined'};
  }
  return result.verdict === 'incomplete'
    ? {rank: 100, className: 'neutral', text: `${formatCount(count, 'fault')}; more were not checked`}
    : {rank: 100, className: 'good', text: `at least ${formatCount(count, 'fault')}`};
}

function getTileClasses(service) {
  return `service.${service.tolerance.className}.${service.origin_finding_ids.length > 0 ? 'origin' : ''}`;
}

function groupBy(items, getKey) {
  const groups = new Map();
  for (const item of items) {
    const key = getKey(item);
    (groups.get(key) ?? groups.set(key, []).get(key)).push(item);
  }
  return groups;
}

class ServiceMapView {
  constructor(report, navigationState) {
    this.entries = report.entries;
    this.problems = report.problems;
    this.navigationState = navigationState;
    this.services = report.service_map.services
      .map(service => ({...service, tolerance: classifyTolerance(service, report.result)}))
      .sort((left, right) => left.tolerance.rank - right.tolerance.rank
        || right.origin_finding_ids.length - left.origin_finding_ids.length);
    this.selected = null;
    this.tilesByName = new Map(this.services.map(service => [service.name, this.createTile(service)]));
    this.edges = createSvgElement('svg', {class: 'call-edges'});
    this.searchStatus = createElement('span.muted', {role: 'status'});
    this.details = createElement('div.service-details', {
      hidden: '',
      tabindex: -1,
      keydown: ({key}) => key === 'Escape' && this.closeDetails(),
    });
    const layers = [...groupBy(this.services, service => service.depth ?? Number.MAX_SAFE_INTEGER)]
      .sort(([left], [right]) => left - right);
    this.map = createElement('div.service-map', {keydown: event => this.moveFocus(event)}, this.edges, layers.map(([, members]) =>
      createElement('div.layer', {},
        createElement('span.muted', {}, members[0].depth === null ? 'other' : `depth ${members[0].depth}`),
        createElement('div', {}, members.map(service => this.tilesByName.get(service.name))))));
    // The map is one tab stop, and the arrow keys move within it.
    this.tiles = [...this.map.querySelectorAll('button')];
    this.tiles[0].tabIndex = 0;
    new ResizeObserver(() => this.drawEdges()).observe(this.map);
    navigationState.addView('services', this);
  }

  createTile(service) {
    const isCompact = this.services.length > MAX_NAMED_SERVICE_COUNT && service.failing_set_count === 0
      && service.origin_finding_ids.length === 0;
    return createElement(`button.${getTileClasses(service)}.${isCompact ? 'compact' : ''}`, {
      type: 'button',
      tabindex: -1,
      title: `${service.name}: tolerates ${service.tolerance.text}`,
      focus: ({target}) => this.tiles.forEach(tile => tile.setAttribute('tabindex', tile === target ? 0 : -1)),
      click: () => (this.selected === service ? this.closeDetails() : this.openDetails(service)),
    }, service.name);
  }

  moveFocus(event) {
    if (event.key in ARROW_KEY_STEPS && !event.altKey) {
      event.preventDefault();
      this.tiles[this.tiles.indexOf(event.target) + ARROW_KEY_STEPS[event.key]]?.focus();
    }
  }

  getState() {
    return this.selected?.name ?? null;
  }

  restoreState(name) {
    this.selectService(this.services.find(service => service.name === name) ?? null);
  }

  revealAnchor(anchor) {
    const service = this.services.find(({name}) => SERVICE_ANCHOR_PREFIX + name === anchor);
    if (service !== undefined) {
      this.openDetails(service);
    }
    return service !== undefined;
  }

  openDetails(service) {
    this.selectService(service);
    // The details stick to the bottom of the window, and must not cover the tile.
    const tile = this.tilesByName.get(service.name);
    tile.style.scrollMarginBottom = `${this.details.offsetHeight + 16}px`;
    tile.scrollIntoView({block: 'nearest'});
    this.details.focus({preventScroll: true});
    this.navigationState.saveState(SERVICE_ANCHOR_PREFIX + service.name);
  }

  closeDetails() {
    this.tilesByName.get(this.selected.name).focus({preventScroll: true});
    this.selectService(null);
    this.navigationState.saveState('');
  }

  listCallers(service) {
    return this.services.filter(other => other.callees.includes(service.name)).map(other => other.name);
  }

  selectService(service) {
    this.selected = service;
    const neighbours = new Set(service === null ? [] : [service.name, ...this.listCallers(service), ...service.callees]);
    this.tilesByName.forEach((tile, name) => {
      tile.classList.toggle('dimmed', service !== null && !neighbours.has(name));
      tile.classList.toggle('selected', name === service?.name);
      tile.classList.remove('matched');
    });
    this.details.hidden = service === null;
    this.details.replaceChildren(...service === null ? [] : this.renderDetails(service));
    this.drawEdges();
  }

  renderDetails(service) {
    // One link for each problem, to the first of its findings among `ids`.
    const createLinks = (ids, getText) => this.problems.flatMap(problem =>
      createFindingLinks([problem.finding_ids.find(id => ids.includes(id))], this.entries, entry => getText(problem, entry)));
    return [
      createElement('header', {},
        createElement('h3', {}, service.name),
        createElement('button.action', {type: 'button', click: () => this.closeDetails()}, 'Close')),
      createFieldList([
        ['Tolerates', service.tolerance.text],
        ['Changes in it', createLinks(service.origin_finding_ids, problem => problem.change)],
        ['Its faults trigger', createLinks(service.finding_ids, (problem, entry) => entry.sentence)],
        ['Called by', this.listCallers(service).join(', ')],
        ['Calls', service.callees.join(', ')],
        ['To share', createElement('a.owner-link', {href: formatOwnerLink(service.name)}, 'The report for this service alone')],
      ]),
    ];
  }

  drawEdges() {
    const service = this.selected;
    this.edges.replaceChildren(...service === null ? [] : [
      ...this.listCallers(service).map(name => this.createEdge(name, service.name)),
      ...service.callees.map(name => this.createEdge(service.name, name)),
    ]);
  }

  createEdge(callerName, calleeName) {
    const origin = this.map.getBoundingClientRect();
    const [from, to] = [callerName, calleeName].map(name => this.tilesByName.get(name).getBoundingClientRect());
    const [startX, startY] = [from.x + from.width / 2 - origin.x, from.bottom - origin.y];
    const [endX, endY] = [to.x + to.width / 2 - origin.x, to.top - origin.y];
    return createSvgElement('path', {d: `M${startX} ${startY}C${startX} ${startY + 30} ${endX} ${endY - 30} ${endX} ${endY}`});
  }

  /** Highlights the services whose name contains `text`, and returns them, shortest name first. */
  filterServices(text) {
    const query = text.trim().toLowerCase();
    const matches = new Set(this.services.filter(({name}) => query !== '' && name.toLowerCase().includes(query)));
    this.selectService(null);
    for (const service of query === '' ? [] : this.services) {
      this.tilesByName.get(service.name).classList.add(matches.has(service) ? 'matched' : 'dimmed');
    }
    this.searchStatus.textContent = query === '' ? '' : formatCount(matches.size, 'match', 'matches');
    return [...matches].sort((left, right) => left.name.length - right.name.length);
  }

  render() {
    const legend = [...groupBy(this.services, service => service.tolerance.text)].map(([text, members]) =>
      createElement(`span.${members[0].tolerance.className}`, {}, createElement('i', {}), `${text} (${formatNumber(members.length)})`));
    const openBestMatch = ({key, target}) => {
      const [service] = key === 'Enter' ? this.filterServices(target.value) : [];
      if (service !== undefined) {
        this.openDetails(service);
      }
    };
    return createElement('div.card', {},
      createElement('div.toolbar', {},
        createElement('div.legend', {}, createElement('b', {}, 'Tolerates'), legend,
          this.services.some(service => service.origin_finding_ids.length > 0)
            && createElement('span.accent', {}, createElement('i.dot', {}), 'its code causes a finding')),
        createElement('div', {}, this.searchStatus, createElement('input', {
          type: 'search',
          placeholder: 'Find a service',
          'aria-label': 'Find a service',
          input: ({target}) => this.filterServices(target.value),
          keydown: openBestMatch,
        }))),
      this.map,
      this.details);
  }
}

function renderServices(report, navigationState) {
  const map = report.service_map;
  if (map.services.length === 0) {
    return null;
  }
  const view = new ServiceMapView(report, navigationState);
  const description = `${formatCount(map.services.length, 'service')} seen. One tolerates n faults if every failure that `
    + 'involves it takes more than n. Select one for its callers, callees and changes.';
  return createSection('services', 'Services', description,
    map.unattributed_fault_count > 0 && createElement('p.callout', {},
      `No trace shows the callee of ${formatCount(map.unattributed_fault_count, 'fault')} of the failing sets, so the map `
      + 'may understate what a service tolerates and overstate its upper bound.'),
    view.render(),
    renderHardening(view.services, report, navigationState));
}
