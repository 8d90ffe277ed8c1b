// The row and the body of a finding.
/* global MISSING_EVIDENCE_TEXT, createElement, createFieldList, describeFaultKind, formatCount, formatNumber, getFaultKind,
   renderLineage, renderTimeline */
/* exported FINDING_ANCHOR_PREFIX, createFindingLinks, renderAbsentFinding, renderFinding, renderFindingBody, renderShare, renderSize */

const STATUS_TONES = {new: 'bad', worse: 'bad', ongoing: 'neutral', unknown: 'impaired', resolved: 'good'};
const FINDING_ANCHOR_PREFIX = 'finding-';
const COPY_FEEDBACK_MS = 2000;

/** Returns a link for each of the `entries` whose finding is in `ids`, with the text that `getText` gives for the entry. */
function createFindingLinks(ids, entries, getText) {
  return entries
    .filter(({finding}) => ids.includes(finding.id))
    .map(entry => createElement('a.finding-link', {href: `#${FINDING_ANCHOR_PREFIX}${entry.finding.id}`}, getText(entry)));
}

function renderStatus(change) {
  const className = `${STATUS_TONES[change.status]}.${STATUS_TONES[change.status] === 'bad' ? 'solid' : ''}`;
  return createElement(`span.badge.${className}`, {title: `First seen ${change.first_seen_at.slice(0, 10)}`}, change.status);
}

function renderCommand(command) {
  const code = createElement('code', {}, command);
  let timer;
  const copyCommand = async ({target}) => {
    getSelection().selectAllChildren(code);
    try {
      await navigator.clipboard.writeText(command);
      target.textContent = 'Copied';
    } catch {
      // The clipboard is unavailable on plain HTTP and in sandboxed frames.
      target.textContent = 'Press Ctrl+C';
    }
    clearTimeout(timer);
    timer = setTimeout(() => target.replaceChildren('Copy'), COPY_FEEDBACK_MS);
  };
  return createElement('div.command', {}, code, createElement('button.action', {type: 'button', click: copyCommand}, 'Copy'));
}

function renderOtherSets(entry) {
  const total = entry.finding.fault_set_count;
  const sizes = Object.entries(entry.set_counts_by_size).map(([size, count]) => `${formatNumber(count)} of size ${size}`);
  const hiddenCount = total - entry.sample_sets.length;
  return createElement('details.other-sets', {},
    createElement('summary', {}, `${formatCount(total, 'minimal set')} with this cause: ${sizes.join(', ')}`),
    createElement('ul', {}, entry.sample_sets.map(set => createElement('li', {}, createElement('code', {}, set.join(' '))))),
    hiddenCount > 0 && createElement('p.muted', {}, `ldfi fault-sets lists the other ${formatNumber(hiddenCount)}.`));
}

function renderFindingBody(entry, {result, bound_text: boundText}) {
  const {finding, diagnosis, change} = entry;
  const attributes = Object.entries(finding.request).map(([key, value]) => createElement('code.chip', {}, `${key}=${value}`));
  return createElement('div.finding-body', {},
    createFieldList([
      ['Fault set', finding.faults.length === 0
        ? 'empty' : finding.faults.map(id => createElement('code.fault', {}, id))],
      ['Meaning', [...new Set(finding.faults.map(getFaultKind))]
        .map(kind => createElement('p.muted', {}, `${kind}: ${describeFaultKind(kind)}`))],
      ['Seed, request', [createElement('code.chip', {}, `seed ${entry.seed}`), attributes]],
      ['The client', diagnosis.client_steps.map(({request, response}) => createElement('div.client-step', {},
        createElement('p', {}, 'sent ', createElement('code', {}, request)),
        createElement('p', {}, 'and got ', createElement('code', {}, response))))],
      ['Outcome', [entry.outcome_text, finding.kind === 'missing-evidence' && createElement('p.muted', {}, MISSING_EVIDENCE_TEXT)]],
      ['Affects', `${boundText}${formatNumber(finding.affected_request_count)} of `
        + formatCount(result.scope.request_count, 'sampled request')],
      ['History', change && `First seen ${change.first_seen_at.slice(0, 10)}. ${change.explanation}`],
      ['Acceptance', entry.acceptance_text],
      ['Other sets', finding.fault_set_count > 1 && renderOtherSets(entry)],
      ['Assumed by the import', (diagnosis.assumptions ?? []).map(assumption => createElement('div', {}, assumption))],
      ['Replay', renderCommand(entry.replay)],
    ]),
    diagnosis.limitation && createElement('p.callout', {}, diagnosis.limitation),
    diagnosis.root && [
      createElement('h3', {}, 'Dependencies ', createElement('span.muted', {}, 'what the request relied on, and where the faults cut it')),
      renderLineage(diagnosis),
      createElement('h3', {}, 'Timeline ', createElement('span.muted', {}, 'only the calls and steps that explain the failure')),
      renderTimeline(diagnosis),
    ]);
}

function renderSize(size) {
  return createElement(`span.size.tolerance-${Math.max(0, Math.min(size - 1, 2))}`, {},
    createElement('b', {}, String(size)), size === 1 ? 'fault' : 'faults');
}

function renderShare(text, share) {
  return createElement('span.share', {},
    createElement('span', {}, createElement('b', {}, text), ' of requests'),
    createElement('span.meter', {}, createElement('i', {style: `width: ${100 * share}%`})));
}

function describeAcceptance({accepted, acceptance}, expiredAcceptances) {
  if (accepted) {
    return 'accepted';
  }
  return expiredAcceptances.some(({id}) => id === acceptance.id) ? 'acceptance expired' : 'not accepted';
}

function renderFinding(entry, report) {
  const {finding} = entry;
  return createElement(`details.finding.${entry.accepted ? 'accepted' : ''}`, {id: FINDING_ANCHOR_PREFIX + finding.id},
    createElement('summary', {},
      renderSize(finding.faults.length),
      createElement('span.headline', {},
        createElement('span.sentence', {}, entry.sentence),
        createElement('span.subtitle', {},
          entry.change && renderStatus(entry.change),
          entry.acceptance && createElement(`span.badge.${entry.accepted ? 'neutral' : 'impaired'}`, {},
            describeAcceptance(entry, report.expired_acceptances)),
          finding.kind === 'missing-evidence' && createElement('span.badge.impaired', {}, 'missing evidence'),
          createElement('code', {}, finding.id),
          createElement('span', {}, entry.title))),
      renderShare(entry.share_text, finding.request_share)));
}

function renderAbsentFinding({accepted, change, sentence, replay}) {
  return createElement('div.absent-finding', {id: FINDING_ANCHOR_PREFIX + change.finding.id, tabindex: -1},
    change.status === 'ongoing' ? createElement('span.badge.solid.bad', {}, 'still fails') : renderStatus(change),
    createElement('span.headline', {},
      createElement('span', {}, sentence),
      createElement('span.subtitle', {},
        accepted && createElement('span.badge.neutral', {}, 'accepted'), createElement('code', {}, change.finding.id), change.explanation),
      replay && createElement('div', {}, renderCommand(replay))));
}
