// Builds elements. Strings only ever become text nodes, so no name, key or state can turn into markup.

const MAX_ROWS = 200;

export const $ = id => document.getElementById(id);

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS($('chart').namespaceURI, tag), attributes, children);

function fill(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

// Leaves an element alone if it would not change, so that a selection or an open menu in it survives a refresh.
export function show(element, ...children) {
  const wanted = fill(element.cloneNode(), {}, children);
  if (!wanted.isEqualNode(element)) element.replaceChildren(...wanted.childNodes);
}

export function pill(element, text, tone) {
  show(element, text);
  element.className = `pill ${tone}`;
}

// The children of a <dl>, from an object of names and values.
export const facts = pairs =>
  Object.entries(pairs).map(([name, value]) => html('div', {}, html('dt', {}, name), html('dd', {}, value)));

// The first rows of a table, and how many more there are.
export function table(headings, items, cellsOf) {
  const row = (tag, cells) => html('tr', {}, ...cells.map(cell => html(tag, {}, cell)));
  const rows = items.slice(0, MAX_ROWS).map(item => row('td', cellsOf(item)));
  const more = items.length - rows.length;
  if (more > 0) rows.push(html('tr', {}, html('td', {colspan: headings.length, class: 'faint'}, `and ${more} more`)));
  return html('table', {}, html('thead', {}, row('th', headings)), html('tbody', {}, ...rows));
}
