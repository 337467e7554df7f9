// Every string becomes a text node or an attribute value. Nothing here parses markup.

const toneByLabel = {
  active: "good", connected: "good", done: "good",
  running: "accent",
  pending: "warning", draining: "warning", unconfirmed: "warning",
  failed: "bad", in_doubt: "bad", quarantined: "bad", fenced: "bad", unreachable: "bad", permission_denied: "bad", stopped: "bad",
};

export const getTone = (label) => toneByLabel[label] ?? "";

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

export const createElement = (tag, attributes, ...children) => populateElement(document.createElement(tag), attributes, children);

export const createSvgElement = (tag, attributes, ...children) =>
  populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

export const createBadge = (label) => createElement("span", { class: `badge ${getTone(label)}` }, label.replaceAll("_", " "));
export const createText = (text) => createElement("span", { class: "text" }, text);
export const createNote = (text) => createElement("p", { class: "muted" }, text);
export const createCard = (title, ...content) => createElement("section", { class: "card" }, createElement("h2", {}, title), content);
export const createCallLink = (call) => createElement("a", { class: "id", href: `#${new URLSearchParams({ call })}` }, call);
export const createInstanceLink = (instance) => createElement("a", { href: `#${new URLSearchParams({ instance })}` }, instance);

// The action is {path, instance, body, confirmation} for a request, or {route} for a navigation. See app.js.
export const createButton = (label, action, tone = "") => createElement("button", { class: tone, "data-action": JSON.stringify(action) }, label);

// columns maps each heading to a function from a row to its cell.
export function createTable(rows, emptyText, columns) {
  if (!rows?.length) return createNote(emptyText);
  const cellRows = rows.map((row) => Object.values(columns).map((getCell) => getCell(row)));
  const classes = Object.keys(columns).map((_, index) => (cellRows.some((cells) => typeof cells[index] === "number") ? "number" : ""));
  const createRow = (tag, cells) => createElement("tr", {}, cells.map((cell, index) =>
    createElement(tag, { class: classes[index] }, typeof cell === "number" ? formatCount(cell) : cell)));
  return createElement("table", {}, createRow("th", Object.keys(columns)), cellRows.map((cells) => createRow("td", cells)));
}

// Makes the children of parent equal to nodes. Unchanged nodes stay, and with them the focus, the
// selection and the scroll positions.
export function updateChildren(parent, nodes) {
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
  nodes.forEach((node, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(node);
    else if (current.cloneNode().isEqualNode(node.cloneNode())) updateChildren(current, [...node.childNodes]);
    else current.replaceWith(node);
  });
}

export const formatCount = new Intl.NumberFormat("en", { maximumFractionDigits: 1 }).format;
export const formatError = (error) => error && [error.code, error.message].filter(Boolean).join(": ");
export const formatAge = (time) => formatDuration(Math.max(0, Date.now() - Date.parse(time)));

export function formatDuration(durationMs) {
  const [unit, unitMs] = Object.entries({ d: 86_400_000, h: 3_600_000, min: 60_000, s: 1000 }).find(([, size]) => durationMs >= size) ?? ["ms", 1];
  return `${formatCount(durationMs / unitMs)} ${unit}`;
}
