import { encodeParameters } from "./api.js";
import { createElement } from "./dom.js";
import { formatCount, shortenText } from "./format.js";

const maxTextLength = 280;

const labelsByTone = {
  good: ["active", "connected", "done", "leader", "firing"],
  accent: ["running", "sleeping"],
  warning: ["pending", "draining", "paused", "unconfirmed", "retrying", "waiting", "stale", "learner"],
  bad: ["failed", "in_doubt", "quarantined", "fenced", "unreachable", "permission_denied", "stopped", "suspended", "no_majority", "not_firing"],
};

export const getTone = (label) => Object.keys(labelsByTone).find((tone) => labelsByTone[tone].includes(label)) ?? "";

export const createBadge = (label) => label && createElement("span", { class: `badge ${getTone(label)}` }, label.replaceAll("_", " "));
export const createNote = (...content) => createElement("p", { class: "muted" }, content);
export const createBanner = (key, tone, ...content) => createElement("div", { "data-key": key, class: `banner ${tone}` }, content);
export const createButton = (label, onclick, tone = "") =>
  createElement("button", { "data-key": label, class: tone, type: "button", onclick }, label);

// heading is the title, or an array of the title and what follows it.
export const createCard = (heading, ...content) =>
  createElement("section", { "data-key": [heading].flat()[0], class: "card" }, createElement("h2", {}, heading), content);

// A route is the parameters of the fragment, such as {call: ID}. See app.js.
export const createLink = (route, content, className) => createElement("a", { href: `#${encodeParameters(route)}`, class: className }, content);
export const createCallLink = (call) => call && createLink({ call }, call, "id");
export const createInstanceLink = (instance) => instance && createLink({ instance }, instance);
export const createServiceLink = (service) => createLink({ service }, service);

// Shows the start of a long text, and all of it on request.
export function createText(text) {
  if (!text) return undefined;
  if (text.length <= maxTextLength) return createElement("span", { class: "text" }, text);
  return createElement("details", { class: "text" },
    createElement("summary", {}, shortenText(text, maxTextLength)), createElement("pre", {}, text));
}

// columns maps each heading to a function from a row to its cell. getKey identifies a row across refreshes.
export function createTable(rows, getKey, columns) {
  if (!rows?.length) return createNote("None.");
  const cellRows = rows.map((row) => Object.values(columns).map((getCell) => getCell(row)));
  const isNumber = (cell) => typeof cell === "number" || cell?.className === "count";
  const classes = Object.keys(columns).map((_, index) => cellRows.some((cells) => isNumber(cells[index])) && "number");
  const createRow = (key, tag, cells) => createElement("tr", { "data-key": key }, cells.map((cell, index) =>
    createElement(tag, { class: classes[index] }, typeof cell === "number" ? formatCount(cell) : cell)));
  return createElement("div", { class: "table" }, createElement("table", {},
    createRow("", "th", Object.keys(columns)), cellRows.map((cells, index) => createRow(getKey(rows[index]), "td", cells))));
}

// A count of records, which links to their list unless it is 0.
export const createCountLink = (count, filter) => count && createLink({ view: "calls", ...filter }, formatCount(count), "count");
