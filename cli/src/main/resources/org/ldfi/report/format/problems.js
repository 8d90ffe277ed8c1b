// The ranked list of problems, each of which opens to its findings. A finding's body is built when it is first opened.
/* global FINDING_ANCHOR_PREFIX, createElement, createSection, formatCount, renderAbsentFinding, renderFinding, renderFindingBody,
   renderShare, renderSize, scrollToCause */
/* exported PROBLEM_ANCHOR_PREFIX, ProblemListView */

const PROBLEM_ANCHOR_PREFIX = 'problem-';

function isNewEntry(entry) {
  return ['new', 'worse'].includes(entry.change?.status) && !entry.accepted;
}

function renderChangeBadge(status, entries) {
  const count = entries.filter(entry => isNewEntry(entry) && entry.change.status === status).length;
  return count > 0 && createElement('span.badge.bad', {}, count === entries.length ? status : `${count} ${status}`);
}

/** A failure without faults has an id of its own, and that of its problem does not accept it. */
function renderAcceptanceHint(problem, entries) {
  const faultFreeIds = entries.map(entry => entry.fault_free_id).filter(Boolean);
  const ids = faultFreeIds.length < entries.length ? [problem.id, ...faultFreeIds] : faultFreeIds;
  return createElement('p.muted', {}, 'To accept all findings of this problem, run ',
    ids.map((id, index) => [index > 0 && ' and ',
      createElement('code', {}, `ldfi accept DIR ${id} --accepted FILE --reason TEXT --owner NAME --expires YYYY-MM-DD`)]), '.');
}

function renderProblem(problem, entries, findingElements, report) {
  const teams = report.owners.filter(owner => owner.team && owner.problem_ids.includes(problem.id));
  return createElement(`details.problem.${problem.accepted ? 'accepted' : ''}`, {id: PROBLEM_ANCHOR_PREFIX + problem.id},
    createElement('summary', {},
      renderSize(problem.fault_count),
      createElement('span.headline', {},
        createElement('span.title', {},
          createElement('span.sentence', {}, problem.title),
          problem.broken_invariant && createElement('span.badge.solid.bad', {}, 'broken invariant'),
          ['new', 'worse'].map(status => renderChangeBadge(status, entries)),
          entries.some(entry => !entry.accepted && report.expired_acceptances.some(({id}) => id === entry.acceptance?.id))
            && createElement('span.badge.bad', {}, 'acceptance expired'),
          teams.map(({name}) => createElement('span.badge.accent', {}, name)),
          problem.accepted && createElement('span.badge.neutral', {}, 'accepted')),
        createElement('span.change', {}, problem.change)),
      createElement('span.finding-count', {}, formatCount(entries.length, 'finding')),
      renderShare(problem.share_text, problem.request_share)),
    createElement('div.problem-body', {},
      findingElements,
      renderAcceptanceHint(problem, entries)));
}

class ProblemListView {
  constructor(report, navigationState) {
    this.report = report;
    this.navigationState = navigationState;
    /** In the order in which they were opened. */
    this.openAnchors = new Set();
    /** A finding's item has its `entry` and its `problemAnchor`; a problem's has `findingAnchors`. */
    this.itemsByAnchor = new Map();
    /** The rows that show only while the list is expanded: those after the top ones, unless they have a new finding. */
    this.extraRows = [];
    this.isExpanded = false;
    this.toggle = createElement('button.action', {
      type: 'button',
      click: () => {
        this.setExpanded(!this.isExpanded);
        navigationState.saveState();
      },
    });
    const entriesById = new Map(report.entries.map(entry => [entry.finding.id, entry]));
    this.rows = report.problems.map((problem, rank) => this.addProblem(problem, rank, problem.finding_ids.map(id => entriesById.get(id))));
    this.setExpanded(false);
    navigationState.addView('problems', this);
  }

  addProblem(problem, rank, entries) {
    const findingElements = entries.map(entry =>
      this.addItem(renderFinding(entry, this.report), {entry, problemAnchor: PROBLEM_ANCHOR_PREFIX + problem.id}));
    const row = this.addItem(renderProblem(problem, entries, findingElements, this.report),
      {findingAnchors: findingElements.map(({id}) => id)});
    if (rank >= this.report.top_problem_count && !entries.some(isNewEntry)) {
      this.extraRows.push(row);
    }
    return row;
  }

  addItem(element, fields) {
    element.addEventListener('toggle', () => this.handleToggle(element));
    this.itemsByAnchor.set(element.id, {element, ...fields});
    return element;
  }

  /** The event also follows a change by setOpen, which needs no further work. */
  handleToggle({id, open}) {
    if (open === this.openAnchors.has(id)) {
      return;
    }
    // A problem's only finding opens with it, and its findings close with it.
    const {findingAnchors = []} = this.itemsByAnchor.get(id);
    findingAnchors.forEach(anchor => this.setOpen(anchor, open && findingAnchors.length === 1));
    this.setOpen(id, open);
    this.navigationState.saveState([...this.openAnchors].at(-1) ?? '');
  }

  setOpen(anchor, isOpen) {
    const {entry, element} = this.itemsByAnchor.get(anchor);
    element.open = isOpen;
    this.openAnchors.delete(anchor);
    if (isOpen) {
      this.openAnchors.add(anchor);
    }
    if (isOpen && entry !== undefined && element.children.length === 1) {
      element.append(renderFindingBody(entry, this.report));
      element.querySelectorAll('.lineage').forEach(scrollToCause);
    }
  }

  setExpanded(isExpanded) {
    this.isExpanded = isExpanded;
    this.extraRows.forEach(row => row.classList.toggle('collapsed', !isExpanded));
    this.toggle.textContent = isExpanded ? 'Show fewer' : `Show all ${formatCount(this.rows.length, 'problem')}`;
  }

  getState() {
    return {anchors: [...this.openAnchors], isExpanded: this.isExpanded};
  }

  restoreState({anchors, isExpanded}) {
    document.querySelector('.unknown-finding')?.remove();
    this.setExpanded(isExpanded);
    [...this.openAnchors].forEach(anchor => this.setOpen(anchor, false));
    anchors.filter(anchor => this.itemsByAnchor.has(anchor)).forEach(anchor => this.setOpen(anchor, true));
  }

  revealAnchor(anchor) {
    document.querySelector('.unknown-finding')?.remove();
    if (!anchor.startsWith(FINDING_ANCHOR_PREFIX) && !anchor.startsWith(PROBLEM_ANCHOR_PREFIX)) {
      return false;
    }
    const movedIds = this.report.former_problems[anchor.slice(PROBLEM_ANCHOR_PREFIX.length)];
    if (!this.itemsByAnchor.has(anchor) && Array.isArray(movedIds)) {
      const {element, problemAnchor} = this.itemsByAnchor.get(FINDING_ANCHOR_PREFIX + movedIds[0]);
      this.revealAnchor(element.id);
      element.querySelector('.finding-body').prepend(createElement('p.callout.unknown-finding', {},
        `This finding has moved from ${anchor.replace('-', ' ')} to ${problemAnchor.replace('-', ' ')}.`));
      return true;
    }
    if (this.itemsByAnchor.has(anchor)) {
      const {problemAnchor = anchor} = this.itemsByAnchor.get(anchor);
      const {element: row, findingAnchors} = this.itemsByAnchor.get(problemAnchor);
      this.setExpanded(this.isExpanded || row.classList.contains('collapsed'));
      [problemAnchor, ...findingAnchors.length === 1 ? findingAnchors : [], anchor].forEach(each => this.setOpen(each, true));
    }
    const earlier = this.report.absent_findings.find(absent => absent.problem_ids.some(id => PROBLEM_ANCHOR_PREFIX + id === anchor));
    let element = document.getElementById(anchor) ?? document.getElementById(FINDING_ANCHOR_PREFIX + earlier?.change.finding.id);
    if (element === null) {
      element = createElement('p.callout.unknown-finding', {tabindex: -1},
        `The address names ${anchor.replace('-', ' ')}, which is not in this report.`);
      document.querySelector('.verdict-head').after(element);
    }
    element.scrollIntoView();
    (element.querySelector('summary') ?? element).focus({preventScroll: true});
    return true;
  }

  renderSections() {
    const {absent_findings: absentFindings} = this.report;
    return [
      this.rows.length > 0 && createSection('problems', 'Problems',
        'Each is one place to change. Broken invariants come first, then those that take the fewest faults.',
        createElement('div.card', {}, this.rows, this.extraRows.length > 0 && createElement('footer', {}, this.toggle))),
      absentFindings.length > 0 && createSection('earlier-findings', 'Earlier findings',
        'In the baseline, and not among this campaign\'s findings.',
        createElement('div.card', {}, absentFindings.map(renderAbsentFinding))),
    ];
  }
}
