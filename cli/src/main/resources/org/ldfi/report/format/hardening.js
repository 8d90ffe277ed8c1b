// The table that ranks services by the findings that one change to them removes.
/* global createElement, createFindingLinks, formatCount, formatNumber, getTileClasses */
/* exported renderHardening */

const INITIAL_ROW_COUNT = 10;
const HARDENING_HEADERS = ['Where to harden', 'Tolerates', 'Fixing its code removes', 'Never failing removes', 'Failing sets with it'];

function countRemovedFindings(service) {
  return Math.max(service.origin_finding_ids.length, service.removed_finding_ids.length);
}

function renderRemovedFindings(ids, entries) {
  return ids.length > 0 && createElement('details', {},
    createElement('summary', {}, formatCount(ids.length, 'finding')),
    createFindingLinks(ids, entries, entry => entry.title));
}

function renderHardeningRow(service, {entries, service_map: map}) {
  const cells = [
    createElement(`a.${getTileClasses(service)}`, {href: `#service-${encodeURIComponent(service.name)}`}, service.name),
    service.tolerance.text,
    renderRemovedFindings(service.origin_finding_ids, entries),
    renderRemovedFindings(service.removed_finding_ids, entries),
    [
      createElement('span.meter', {}, createElement('i', {style: `width: ${100 * service.failing_set_count / map.failing_set_count}%`})),
      formatNumber(service.failing_set_count),
    ],
  ];
  return createElement('tr', {}, cells.map((cell, index) =>
    createElement('td', {'data-label': index > 0 ? HARDENING_HEADERS[index] : null}, cell)));
}

function renderHardening(services, report, navigationState) {
  const ranked = services
    .filter(service => countRemovedFindings(service) > 0 || service.failing_set_count > 0)
    .sort((left, right) => countRemovedFindings(right) - countRemovedFindings(left)
      || left.tolerance.rank - right.tolerance.rank
      || right.failing_set_count - left.failing_set_count);
  if (ranked.length === 0) {
    return null;
  }
  const rows = ranked.map(service => renderHardeningRow(service, report));
  let isExpanded = false;
  const toggle = createElement('button.action', {
    type: 'button',
    click: () => {
      setExpanded(!isExpanded);
      navigationState.saveState();
    },
  });
  const setExpanded = value => {
    isExpanded = value;
    rows.forEach((row, index) => row.toggleAttribute('hidden', !isExpanded && index >= INITIAL_ROW_COUNT));
    toggle.textContent = isExpanded ? `Show the first ${INITIAL_ROW_COUNT}` : `Show all ${formatCount(rows.length, 'service')}`;
  };
  setExpanded(false);
  navigationState.addView('hardening', {getState: () => isExpanded, restoreState: setExpanded, revealAnchor: () => false});
  return createElement('div.card.data-table.hardening', {},
    createElement('table', {},
      createElement('thead', {}, createElement('tr', {}, HARDENING_HEADERS.map(header => createElement('th', {}, header)))),
      createElement('tbody', {}, rows)),
    rows.length > INITIAL_ROW_COUNT && createElement('footer', {}, toggle));
}
