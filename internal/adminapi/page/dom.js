// Every string becomes a text node or an attribute value. Nothing here parses markup.

const handlerNames = ["onclick", "onsubmit"];

// Makes app.js draw the view again, after a change that no request has caused.
export const requestRedraw = () => dispatchEvent(new Event("redraw"));

export const flattenNodes = (nodes) => [nodes].flat(Infinity).filter((node) => node || node === 0);

function populateElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (handlerNames.includes(name)) element[name] = value;
    else if (value !== undefined && value !== false) element.setAttribute(name, value);
  }
  element.append(...flattenNodes(children));
  return element;
}

export const createElement = (tag, attributes, ...children) => populateElement(document.createElement(tag), attributes, children);

export const createSvgElement = (tag, attributes, ...children) =>
  populateElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Makes the content of parent equal to nodes. A node stays if a new one has its key, and with it the focus, the selection,
// typed text and scroll positions. The key is the tag with the attribute data-key or href.
export function updateContent(parent, nodes) {
  const focused = document.activeElement;
  updateChildren(parent, flattenNodes(nodes));
  // An element loses the focus when it is moved.
  if (focused !== document.activeElement && focused?.isConnected) focused.focus({ preventScroll: true });
}

const getKey = (node) => `${node.nodeName} ${node.dataset?.key ?? node.getAttribute?.("href") ?? ""}`;

function updateChildren(parent, nodes) {
  const unused = Map.groupBy(parent.childNodes, getKey);
  const children = nodes.map((node) => updateNode(unused.get(getKey(node))?.shift(), node));
  for (const node of [...unused.values()].flat()) node.remove();
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next) next = next.nextSibling;
    else parent.insertBefore(child, next);
  }
}

function updateNode(current, node) {
  if (!current) return node;
  if (current instanceof Text) {
    if (current.data !== node.data) current.data = node.data;
    return current;
  }
  // The attribute "open" is the user's choice.
  for (const name of current.getAttributeNames()) if (name !== "open" && !node.hasAttribute(name)) current.removeAttribute(name);
  for (const { name, value } of node.attributes) if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  if (current.type === "checkbox") current.checked = node.checked;
  for (const name of handlerNames) current[name] = node[name];
  updateChildren(current, [...node.childNodes]);
  return current;
}
