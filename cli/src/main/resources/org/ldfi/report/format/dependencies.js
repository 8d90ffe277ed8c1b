// The table of what the loss of each service does to the request, and of the attempts that one fault sends to it.
/* global createElement, createSection, formatCount */
/* exported DEPENDENCY_ID_PREFIX, renderDependencies */

const DEPENDENCY_ID_PREFIX = 'dependency-';
const LOSS_TONES = {fails: 'bad', degrades: 'impaired', 'not-tested': 'neutral', passes: 'good', spares: 'good'};
const LOSS_COLUMN_INDEX = 2;
const INITIAL_DEPENDENCY_COUNT = 15;

function renderDependencies({dependencies: {services, limitation}, dependency_header: header, dependency_rows: rows, result}, navigationState) {
  if (services.length === 0) {
    return null;
  }
  const columns = [...header.keys()].filter(column => rows.some(row => row[column] !== ''));
  const getTone = ({loss}) => (LOSS_TONES[loss] === 'good' && result.verdict === 'incomplete' ? 'neutral' : LOSS_TONES[loss]);
  const table = createElement('table', {},
    createElement('thead', {}, createElement('tr', {}, columns.map(column => createElement('th', {}, header[column])))),
    createElement('tbody', {}, services.map((service, index) =>
      createElement(`tr.${index >= INITIAL_DEPENDENCY_COUNT ? 'extra' : ''}`, {id: DEPENDENCY_ID_PREFIX + service.service}, columns.map(column =>
        createElement(`td.${column === LOSS_COLUMN_INDEX ? `loss.${getTone(service)}` : ''}`,
          {'data-label': column > 0 ? header[column] : null}, rows[index][column]))))));
  const toggle = createElement('button.action', {
    type: 'button',
    click: () => {
      setExpanded(!table.classList.contains('expanded'));
      navigationState.saveState();
    },
  });
  const setExpanded = isExpanded => {
    table.classList.toggle('expanded', isExpanded);
    toggle.textContent = isExpanded ? 'Show fewer' : `Show all ${formatCount(services.length, 'service')}`;
  };
  setExpanded(false);
  navigationState.addView('dependencies',
    {getState: () => table.classList.contains('expanded'), restoreState: setExpanded, revealAnchor: () => false});
  return createSection('dependencies', 'Dependencies', 'Whether the loss of a whole service fails, degrades or spares the request.',
    limitation && createElement('p.muted', {}, limitation),
    createElement('div.card.data-table', {}, table, services.length > INITIAL_DEPENDENCY_COUNT && createElement('footer', {}, toggle)));
}
