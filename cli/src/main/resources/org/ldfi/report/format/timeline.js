// The timeline of one finding: the failing run beside the passing one, on one scale of virtual time.
/* global createElement, formatCount, formatNumber, getFaultKind, getTone */
/* exported renderTimeline */

function flattenNodes(node, depth) {
  return [{node, depth}, ...node.children.flatMap(child => flattenNodes(child, depth + 1))];
}

function renderTrack(node, observation, endMs) {
  if (observation === null) {
    return createElement('td.track', {}, createElement('span.muted', {}, '–'));
  }
  const durationMs = observation.end_ms - observation.start_ms;
  const scale = 100 / Math.max(endMs, 1);
  const timing = durationMs > 0 ? `${formatNumber(durationMs)} ms` : `at ${formatNumber(observation.start_ms)} ms`;
  return createElement('td.track', {title: `${observation.start_ms} to ${observation.end_ms} ms: ${observation.result}`},
    createElement(`div.${getTone(node, observation)}`, {},
      endMs > 0 && createElement('span.bar', {},
        createElement('i', {style: `margin-left: ${observation.start_ms * scale}%; width: ${durationMs * scale}%`})),
      node.kind !== 'counter' && createElement('b', {}, observation.result),
      endMs > 0 && createElement('span.muted', {}, timing)));
}

function describeRequest(node) {
  const request = createElement('code', {}, node.request);
  if (!node.label.startsWith(`${node.instance}.`)) {
    return [`${node.caller} sent `, request];
  }
  const service = node.instance.replace(/\.\d+$/, '');
  if (node.label.includes('.receive')) {
    return [`${service} sent a message to ${node.caller}`];
  }
  return [`${node.caller} sent `, /^(TCP|SEND)$/.test(node.request) ? 'a message' : request, ` to ${service}`];
}

function renderSpanName(node, depth) {
  return createElement('td.span-name', {style: `--depth: ${Math.min(depth, 16)}`},
    createElement('code', {}, node.label),
    node.instance && createElement('span.muted', {}, `→ ${node.instance}`),
    node.faults.map(id => createElement('span.badge.solid.bad', {title: id}, getFaultKind(id))),
    node.origin && createElement('span.badge.solid.accent', {}, 'cause'),
    node.request && createElement('span.sent', {}, ...describeRequest(node)),
    node.note && createElement('span.note', {}, node.note),
    node.folded_call_count > 0 && createElement('span.folded', {title: 'Calls that do not bear on the failure'},
      `+${formatCount(node.folded_call_count, 'call')}`));
}

function renderTimeline(diagnosis) {
  const rows = flattenNodes(diagnosis.root, 0);
  const runs = diagnosis.passing_experiment === null ? ['failing'] : ['failing', 'passing'];
  const endMs = Math.max(...rows.flatMap(({node}) => runs.map(run => node[run]?.end_ms ?? 0)));
  const titles = {failing: 'Failing run', passing: 'Passing run, without faults'};
  return createElement('div.timeline', {}, createElement('table', {},
    createElement('thead', {}, createElement('tr', {},
      createElement('th.span-name', {}, 'Call or step'), runs.map(run => createElement('th.track', {}, titles[run])))),
    createElement('tbody', {}, rows.map(({node, depth}) => createElement(`tr.${node.origin ? 'origin' : ''}`, {},
      renderSpanName(node, depth), runs.map(run => renderTrack(node, node[run], endMs)))))));
}
