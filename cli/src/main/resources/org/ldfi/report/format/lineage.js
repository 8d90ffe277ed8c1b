// The lineage graph of one finding: what the request depended on, with the injected faults marked as cuts.
/* global createElement, createSvgElement, formatCount, getFaultKind */
/* exported renderLineage, getTone, scrollToCause */

const LINE_HEIGHT = 15;
const BOX_PADDING = 7;
const ROW_GAP = 14;
const CHARACTER_WIDTH = 7;
const COLUMN_GAP = 30;
const CUT_COLUMN_GAP = 104;
/** Matches one line of up to 30 characters, which ends at a separator if the text has one. */
const LINE_PATTERN = /.{1,30}$|.{8,29}[ ./-]|.{1,30}/gsu;

/** Classifies a node's result in one run as `good`, `impaired`, `bad` or `neutral`. */
function getTone(node, observation) {
  if (observation === null || node.kind === 'counter' || node.kind === 'condition') {
    return 'neutral';
  }
  if (/^(ok|pass|[123]\d\d)$/.test(observation.result)) {
    return 'good';
  }
  return observation.result === 'degraded' ? 'impaired' : 'bad';
}

/** Omits the steps that only pass on the result of one child; the timeline shows them. */
function simplifyNode(node, isRoot) {
  const [onlyChild] = node.children;
  if (!isRoot && node.kind === 'step' && !node.origin && !node.note && node.children.length === 1
      && onlyChild.failing?.result === node.failing?.result) {
    return simplifyNode(onlyChild, false);
  }
  return {...node, children: node.children.map(child => simplifyNode(child, false))};
}

function wrapText(text, className) {
  return (text.match(LINE_PATTERN) ?? []).map(line => ({text: line, className}));
}

function describeResult(node) {
  if (node.failing === null) {
    return 'did not happen';
  }
  const result = node.kind === 'counter' ? `at ${node.failing.start_ms} ms` : node.failing.result;
  return node.instance ? `${node.instance} · ${result}` : result;
}

/** Returns the node's box with those of its children. `extent` is the height that the subtree needs. */
function measureBox(node) {
  const lines = [...wrapText(node.label, 'name'), ...wrapText(describeResult(node), 'result'), ...wrapText(node.note, 'note')];
  const height = lines.length * LINE_HEIGHT + 2 * BOX_PADDING;
  const children = node.children.map(measureBox);
  const childExtent = children.reduce((sum, child) => sum + child.extent, 0);
  return {node, lines, height, children, childExtent, extent: Math.max(height + ROW_GAP, childExtent)};
}

/** Centres each box on its children, and gives each depth a column. Returns the boxes, parents first. */
function layOutGraph(root) {
  const boxes = [];
  const addBox = (box, column, parent, top) => {
    boxes.push(Object.assign(box, {column, parent, y: top + (box.extent - box.height) / 2}));
    let childTop = top + (box.extent - box.childExtent) / 2;
    for (const child of box.children) {
      addBox(child, column + 1, box, childTop);
      childTop += child.extent;
    }
  };
  addBox(measureBox(root), 0, null, 4);
  let right = 0;
  for (let column = 0; boxes.some(box => box.column === column); column++) {
    const members = boxes.filter(box => box.column === column);
    const gap = members.some(box => box.node.faults.length > 0) ? CUT_COLUMN_GAP : COLUMN_GAP;
    const x = column === 0 ? 4 : right + gap;
    const width = 22 + CHARACTER_WIDTH * Math.max(...members.flatMap(box => box.lines.map(line => line.text.length)));
    members.forEach(box => Object.assign(box, {x, width}));
    right = x + width;
  }
  return {boxes, width: right + 8, height: boxes[0].extent + 4};
}

function renderEdge(box) {
  const [startX, startY] = [box.parent.x + box.parent.width, box.parent.y + box.parent.height / 2];
  const y = box.y + box.height / 2;
  const bendX = startX + COLUMN_GAP / 2;
  const isCut = box.node.faults.length > 0;
  const cutX = box.x - 42;
  return [
    createSvgElement('path', {
      class: `edge ${isCut ? 'cut' : ''} ${box.node.failing === null ? 'absent' : ''}`,
      d: `M${startX} ${startY}C${bendX} ${startY} ${startX} ${y} ${startX + COLUMN_GAP} ${y}H${box.x}`,
    }),
    isCut && createSvgElement('g', {class: 'cut-mark'},
      createSvgElement('title', {}, box.node.faults.join('\n')),
      createSvgElement('circle', {cx: cutX, cy: y, r: 8}),
      createSvgElement('path', {d: `M${cutX - 3} ${y - 3}l6 6m0 -6l-6 6`}),
      createSvgElement('text', {x: cutX - 2, y: y - 13}, box.node.faults.map(getFaultKind).join(', '))),
  ];
}

function renderBox({node, x, y, width, height, lines}) {
  const details = [
    node.label,
    describeResult(node),
    node.passing && `passing run: ${node.passing.result}`,
    node.note,
    node.folded_call_count > 0 && `${formatCount(node.folded_call_count, 'other call')} not shown`,
  ];
  const className = `node ${getTone(node, node.failing)} ${node.origin ? 'origin' : ''} ${node.failing ? '' : 'absent'}`;
  return createSvgElement('g', {class: className, transform: `translate(${x} ${y})`},
    createSvgElement('title', {}, details.filter(Boolean).join('\n')),
    createSvgElement('rect', {width, height, rx: node.kind === 'call' ? 6 : 16}),
    lines.map((line, index) =>
      createSvgElement('text', {class: line.className, x: 11, y: BOX_PADDING + (index + 0.78) * LINE_HEIGHT}, line.text)),
    node.origin && createSvgElement('g', {class: 'origin-tag', transform: `translate(${width - 48} -8)`},
      createSvgElement('rect', {width: 44, height: 15, rx: 7}),
      createSvgElement('text', {x: 22, y: 11}, 'cause')));
}

function renderLineage(diagnosis) {
  const {boxes, width, height} = layOutGraph(simplifyNode(diagnosis.root, true));
  return createElement('div.lineage', {tabindex: 0},
    createSvgElement('svg', {
      width,
      height,
      viewBox: `0 0 ${width} ${height}`,
      role: 'img',
      'aria-label': 'Dependency graph; the timeline below has the same spans as text',
    }, boxes.slice(1).map(renderEdge), boxes.map(renderBox)));
}

/** A graph keeps its text size and scrolls. This shows the cause, and as much as fits of what follows it. */
function scrollToCause(container) {
  const cause = container.querySelector('.origin');
  if (cause !== null) {
    const [causeBounds, bounds] = [cause, container].map(element => element.getBoundingClientRect());
    container.scrollTo(causeBounds.left - bounds.left - 40, causeBounds.top - bounds.top - bounds.height / 2);
  }
}
