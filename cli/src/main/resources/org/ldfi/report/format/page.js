// The verdict with its scope, and the assembly of the page.
/* global NavigationState, OwnerFilterView, ProblemListView, createElement, createFieldList, createSection, formatCount, formatNumber,
   renderDependencies, renderProgress, renderServices, renderTerms */

function renderStatistic(value, label, tone) {
  return createElement(`div.statistic.${tone}`, {}, createElement('b', {}, formatNumber(value)), createElement('span', {}, label));
}

/** Counts the statuses of the findings whose id `isSelected` accepts. */
function renderStatistics({absent_findings: absentFindings, comparison, entries, passes_with_acceptances: isAccepted}, isSelected) {
  const acceptedCount = [...entries, ...absentFindings].filter(item => item.accepted && isSelected((item.change ?? item).finding.id)).length;
  const countChanges = status => comparison.changes.filter(change => change.status === status && isSelected(change.finding.id)).length;
  const statuses = comparison === null ? {} : {new: 'bad', worse: 'bad', ongoing: 'bad', unknown: 'impaired', resolved: 'good'};
  return [
    Object.entries(statuses)
      .filter(([status]) => !['worse', 'unknown'].includes(status) || countChanges(status) > 0)
      .map(([status, tone]) =>
        renderStatistic(countChanges(status), status, countChanges(status) > 0 && !(isAccepted && tone === 'bad') ? tone : '')),
    acceptedCount > 0 && renderStatistic(acceptedCount, 'accepted', ''),
  ];
}

function renderTotals(report) {
  const {problems, result} = report;
  return createElement('div.statistics', {},
    problems.length > 0 && renderStatistic(problems.length, problems.length === 1 ? 'problem' : 'problems', ''),
    renderStatistics(report, () => true),
    renderStatistic(result.experiment_count, result.experiment_count === 1 ? 'experiment' : 'experiments', ''));
}

function describeScope({facts, comparison, result: {scope}}) {
  return [
    ...facts.map(({label, lines}) => [label, lines.map(line => createElement('p', {}, line))]),
    ['target', [scope.target, scope.target_version && `version ${scope.target_version}`,
      scope.target_digest && `digest ${scope.target_digest.slice(0, 12)}`].filter(Boolean).join(', ')],
    ['baseline', comparison && `${comparison.baseline}, ${formatInstant(comparison.baseline_started_at)}`],
  ];
}

function formatInstant(instant) {
  return `${instant.slice(0, 10)} ${instant.slice(11, 16)} UTC`;
}

function getVerdictTone({result, still_failing_count: stillFailingCount, verdict_text: verdictText, passes_with_acceptances: isAccepted,
  campaign_verdict: campaignVerdict}) {
  if (isAccepted) {
    return 'neutral';
  }
  if ((campaignVerdict ?? result.verdict) === 'bugs-found' || stillFailingCount > 0) {
    return 'bad';
  }
  return verdictText.startsWith('PASS') ? 'good' : 'impaired';
}

function renderWarning(text) {
  return createElement('p.callout', {}, text);
}

function listWarnings({warnings, unused_acceptances: unusedAcceptances}) {
  return [...warnings, ...unusedAcceptances.map(({id, owner}) => `Accepted finding ${id} (owner ${owner}) is not among the findings.`)];
}

/** With problems, only the reason for an incomplete verdict precedes them, so that the first screen shows them. */
function countLeadingWarnings({problems, result}) {
  if (problems.length === 0) {
    return Infinity;
  }
  return result.stop_reason === 'complete' ? 0 : 1;
}

function renderVerdict(report) {
  const separatorIndex = report.verdict_text.indexOf(':');
  const warnings = listWarnings(report);
  const leadingCount = countLeadingWarnings(report);
  return createElement(`section.card.verdict.${getVerdictTone(report)}`, {id: 'verdict'},
    createElement('div.verdict-head', {},
      createElement('h1', {},
        createElement('span.verdict-name', {}, report.verdict_text.slice(0, separatorIndex), report.passes_with_acceptances && ', ALL ACCEPTED'),
        report.verdict_text.slice(separatorIndex + 1)),
      warnings.length > leadingCount
        && createElement('a.badge.impaired', {href: '#scope'}, formatCount(warnings.length - leadingCount, 'warning')),
      renderTotals(report)),
    report.campaign_link && createElement('p.muted', {id: 'campaign-link'},
      report.part_verdict_text === undefined
        ? 'This verdict covers one part of a campaign. See the '
        : `The counts and the rest of this page cover only this part (${report.part_verdict_text}). See the `,
      createElement('a', {href: report.campaign_link}, 'report of all parts'), '.'),
    report.problems.length > 0 && createElement('p.fault-scope', {},
      `Faults: ${report.facts.find(({label}) => label === 'faults').lines.join('; ')}.`),
    report.acceptance_effects.map(text => createElement(`p.callout.acceptance-effect.${report.passes_with_acceptances ? 'good' : 'bad'}`, {}, text)),
    warnings.slice(0, leadingCount).map(renderWarning),
    report.problems.length === 0 && createElement('div.scope', {}, createFieldList(describeScope(report))));
}

function renderScope(report) {
  return report.problems.length > 0 && createSection('scope', 'Scope', 'What the verdict holds for.',
    createElement('div.card.scope', {},
      listWarnings(report).slice(countLeadingWarnings(report)).map(renderWarning),
      createFieldList(describeScope(report))));
}

function renderLearnedModels({learned_models: models}) {
  const services = Object.entries(models);
  return services.length > 0 && createSection('models', 'Learned models',
    'What the experiments showed of each service. The predicted fault sets follow from these rules.',
    createElement('div.card.glossary', {}, services.map(([service, lines]) =>
      createElement('details', {},
        createElement('summary', {}, service),
        lines.map(line => createElement('p', {style: `padding-left: ${8 * (line.length - line.trimStart().length)}px`}, line))))));
}

function renderPage(report) {
  const {result} = report;
  const navigationState = new NavigationState();
  const owners = new OwnerFilterView(report, navigationState);
  const problems = new ProblemListView(report, navigationState);
  const sections = [
    ...problems.renderSections(),
    renderScope(report),
    renderDependencies(report, navigationState),
    renderServices(report, navigationState),
    renderLearnedModels(report),
    renderProgress(report),
    renderTerms(report),
  ].filter(Boolean);
  document.title = `${report.passes_with_acceptances ? 'All accepted · ' : ''}${report.verdict_text} · ldfi`;
  document.body.append(
    createElement('header.masthead', {}, createElement('div', {},
      createElement('b', {}, 'ldfi'),
      createElement('span.target', {title: result.scope.target}, result.scope.target),
      createElement('span.muted', {}, `${formatInstant(result.started_at)} · ${report.duration_text}`),
      createElement('nav', {}, sections.map(section =>
        createElement('a', {href: `#${section.id}`}, section.querySelector('h2').textContent))),
      owners.picker)),
    createElement('main', {}, renderVerdict(report), owners.banner, sections));
  navigationState.startListening();
}

renderPage(JSON.parse(document.getElementById('report-data').textContent));
