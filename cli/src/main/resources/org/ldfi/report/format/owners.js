// Limits the page to the problems, statuses and dependencies of one team or service. While it does, the address names that owner.
/* global DEPENDENCY_ID_PREFIX, FINDING_ANCHOR_PREFIX, PROBLEM_ANCHOR_PREFIX, createElement, formatCount, renderStatistics */
/* exported OwnerFilterView, formatOwnerLink */

const OWNER_ANCHOR_PREFIX = 'owner-';

function formatOwnerLink(name) {
  return `#${encodeURIComponent(OWNER_ANCHOR_PREFIX + name)}`;
}

class OwnerFilterView {
  /** Create it before the other views, so that it can end its filter before they reveal an anchor. */
  constructor(report, navigationState) {
    this.report = report;
    this.navigationState = navigationState;
    this.selected = null;
    this.banner = createElement('section.card.owner', {id: 'owner', hidden: ''});
    const renderOptions = (label, owners) => owners.length > 0 && createElement('optgroup', {label}, owners.map(({name, problem_ids: ids}) =>
      createElement('option', {value: name}, ids.length > 0 ? `${name} (${ids.length})` : name)));
    this.picker = createElement('select', {
      'aria-label': 'Show one team or service',
      hidden: report.owners.length === 0 ? '' : null,
      change: ({target}) => navigationState.openAnchor(formatOwnerLink(target.value)),
    },
    createElement('option', {value: ''}, 'All owners'),
    renderOptions('Teams', report.owners.filter(({team}) => team)),
    renderOptions('Services', report.owners.filter(({team}) => !team)));
    navigationState.addView('owner', this);
  }

  getState() {
    return this.selected?.name ?? null;
  }

  restoreState(name) {
    this.selectOwner(this.report.owners.find(owner => owner.name === name) ?? null);
  }

  revealAnchor(anchor) {
    if (!anchor.startsWith(OWNER_ANCHOR_PREFIX)) {
      const element = document.getElementById(anchor);
      if (element === null || element.closest('.other-owner') !== null) {
        this.selectOwner(null);
      }
      return false;
    }
    const name = anchor.slice(OWNER_ANCHOR_PREFIX.length);
    this.restoreState(name);
    if (this.selected === null && name !== '') {
      this.banner.hidden = false;
      this.banner.replaceChildren(createElement('p.callout', {}, `The address names ${name}, which is no team or service of this report.`));
    }
    scrollTo(0, 0);
    this.navigationState.saveState(name === '' ? '' : anchor);
    return true;
  }

  selectOwner(owner) {
    this.selected = owner;
    this.picker.value = owner?.name ?? '';
    this.navigationState.fixedAnchor = owner && OWNER_ANCHOR_PREFIX + owner.name;
    document.body.classList.toggle('owner-view', owner !== null);
    document.querySelectorAll('.other-owner').forEach(element => element.classList.remove('other-owner'));
    this.banner.hidden = owner === null;
    this.banner.replaceChildren(...owner === null ? [] : this.renderBanner(owner));
    if (owner === null) {
      return;
    }
    const ownIds = new Set([
      ...owner.problem_ids.map(id => PROBLEM_ANCHOR_PREFIX + id),
      ...owner.earlier_finding_ids.map(id => FINDING_ANCHOR_PREFIX + id),
      ...owner.services.map(name => DEPENDENCY_ID_PREFIX + name),
    ]);
    const itemSelector = '.problem, .absent-finding, #dependencies tbody tr';
    document.querySelectorAll(itemSelector).forEach(item => item.classList.toggle('other-owner', !ownIds.has(item.id)));
    for (const section of document.querySelectorAll('main > section:not(#verdict, #owner, #scope, #terms)')) {
      const isEmpty = section.querySelector(`:is(${itemSelector}):not(.other-owner)`) === null;
      [section, document.querySelector(`.masthead a[href="#${section.id}"]`)].forEach(each => each.classList.toggle('other-owner', isEmpty));
    }
  }

  renderBanner(owner) {
    const {report} = this;
    const problems = report.problems.filter(({id}) => owner.problem_ids.includes(id));
    const findingIds = new Set([...problems.flatMap(problem => problem.finding_ids), ...owner.earlier_finding_ids]);
    return [
      createElement('div', {},
        createElement('h2', {}, `${owner.team ? 'Team' : 'Service'} ${owner.name} has ${formatCount(problems.length, 'problem')}`,
          report.result.verdict === 'incomplete' && ' so far'),
        createElement('p.muted', {}, owner.team && owner.services.length > 0 && `It owns ${owner.services.join(', ')}. `,
          'The verdict above is that of the ', createElement('a', {href: formatOwnerLink('')}, report.campaign_link ? 'whole part' : 'whole report'), '.')),
      createElement('div.statistics', {}, renderStatistics(report, id => findingIds.has(id))),
    ];
  }
}
