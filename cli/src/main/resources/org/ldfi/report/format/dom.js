// Element builders and formatters. Strings always become text nodes or attribute values, never markup.
/* exported createElement, createSvgElement, createSection, createFieldList, formatNumber, formatCount, getFaultKind */

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === 'function') {
      element.addEventListener(name, value);
    } else if (value !== null) {
      element.setAttribute(name, value);
    }
  }
  element.append(...children.flat(Infinity).filter(child => child !== null && child !== false && child !== ''));
  return element;
}

/** `selector` is a tag name with optional classes, such as `div.card`. A function value adds an event listener. */
function createElement(selector, attributes, ...children) {
  const [tag, ...classNames] = selector.split('.');
  const element = document.createElement(tag);
  element.classList.add(...classNames.filter(Boolean));
  return fillElement(element, attributes, children);
}

function createSvgElement(tag, attributes, ...children) {
  return fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

function createSection(id, title, description, ...children) {
  return createElement('section', {id},
    createElement('header', {}, createElement('h2', {tabindex: -1}, title), createElement('p.muted', {}, description)),
    children);
}

/** `fields` holds [label, value] pairs; those with an empty value are omitted. */
function createFieldList(fields) {
  return createElement('dl.fields', {}, fields
    .filter(([, value]) => value && value.length !== 0)
    .map(([label, value]) => createElement('div', {}, createElement('dt', {}, label), createElement('dd', {}, value))));
}

function formatNumber(value) {
  return value.toLocaleString('en-US');
}

function formatCount(count, noun, plural = `${noun}s`) {
  return `${formatNumber(count)} ${count === 1 ? noun : plural}`;
}

function getFaultKind(faultId) {
  return faultId.slice(0, faultId.indexOf(':'));
}
