// The list of calls. Its route has the fields of the filter form.
import { encodeParameters, sendRequest } from "./api.js";
import { createElement } from "./dom.js";
import { createBadge, createButton, createCallLink, createCard, createLink, createNote, createTable, createText } from "./elements.js";
import { formatAge, formatError, shortenText } from "./format.js";
import { createPurgeButton } from "./purge.js";
import { RedriveSelection } from "./redrive.js";
import { Source } from "./source.js";

const pageSize = 25;
const maxScanNs = 1e9;
// The link of a label leads to a list whose filter has all of it.
const maxLabelLength = 60;
// A key in base64 can end with "=", which does not make it a label.
const labelPattern = /^[^=]+=[^=]/;
const openStates = ["pending", "running", "in_doubt"];
const finalStates = ["done", "failed", "cancelled"];
const stateLabels = Object.fromEntries(["open", "all", ...openStates, ...finalStates].map((state) => [state, state.replace("_", " ")]));
const problemLabels = {
  "": "all", retrying: "keeps failing", suspended: "suspended", compensation: "failing compensation", hook: "failing hook",
};

const getRecordKey = (record) => record.kind + record.call_id;

// A route without a state or a side gets those in which its problem can occur. The form shows them, and sends both.
const defaultsByProblem = { hook: { state: "all", kind: "both" }, suspended: { kind: "run" }, retrying: { kind: "run" } };
const completeRoute = (route) => ({ state: "open", kind: "call", ...defaultsByProblem[route.problem], ...route });

// Returns why no record can match route, or undefined.
function explainContradiction({ state, kind, problem, search, label }) {
  if (problem === "hook" && ["open", ...openStates].includes(state)) return "A hook runs once its call has finished. Select another state.";
  if (defaultsByProblem[problem]?.kind === "run" && kind === "call") return "Only the callee knows of this problem. Select that side.";
  if ((search || label) && kind === "run") return "Only the caller stores keys and labels. Select that side.";
  return undefined;
}

function buildFilter(route) {
  const { state, kind, method, peer, problem, search, label, error_code } = completeRoute(route);
  const states = { open: openStates, all: [...openStates, ...finalStates] }[state] ?? [state];
  // Timers are old and open by design, so they are listed only by name, as in doubt, or for their hook.
  const listsTimers = kind !== "run" && (method?.startsWith("timer:") || state === "in_doubt" || problem === "hook");
  const kinds = [...(kind === "both" ? ["call", "run"] : [kind]), ...(listsTimers ? ["timer"] : [])];
  const condition = problem === "hook" ? { failing_hook: true } : { problem };
  const [labelName, ...labelValue] = label?.split("=") ?? [];
  const labels = label && { [labelName]: labelValue.join("=") };
  const error_codes = error_code?.split(",").map((code) => code.trim());
  return { kinds, states, method, peer, ...condition, search, labels, error_codes, newest_first: states.some((name) => finalStates.includes(name)) };
}

export const loadRecords = (route, limit, cursors) => sendRequest("calls/list",
  { instance: route.instance, service: route.service }, { filter: buildFilter(route), limit, cursors, max_scan_ns: maxScanNs });

// A search for NAME=VALUE can mean a key, the value of a label, or a whole label. Its cursors are those of both listings.
async function loadPage(route, cursors = []) {
  const requests = [loadRecords(route, pageSize, cursors[0])];
  if (!route.label && labelPattern.test(route.search ?? "")) {
    requests.push(loadRecords({ ...route, search: undefined, label: route.search }, pageSize, cursors[1])
      .catch((error) => (error.code === "invalid_argument" ? { records: [], failures: [] } : Promise.reject(error))));
  }
  const listings = await Promise.all(requests);
  const mergeDistinct = (name, getKey) => [...new Map(listings.flatMap((listing) => listing[name]).map((item) => [getKey(item), item])).values()];
  return {
    records: mergeDistinct("records", getRecordKey), failures: mergeDistinct("failures", ({ instance }) => instance),
    truncated: listings.some((listing) => listing.truncated), cursors: listings.map((listing) => listing.cursors),
  };
}

export function createCallsView(route) {
  // The entry of the browser's history keeps both for Back and a reload. pageCursors has the start of each page after the first, up to the current one.
  const { pageCursors = [], selectedCalls = [] } = history.state ?? {};
  const { hash } = location;
  // A re-drive can end after the operator has left the list.
  const saveState = () => location.hash === hash && history.replaceState({ pageCursors, selectedCalls: selection.calls }, "");
  const selection = new RedriveSelection(selectedCalls, saveState);
  let reloadCount = 0;
  const source = new Source(async () => {
    const listing = { pageIndex: pageCursors.length, reloadCount, loadedAt: Date.now(), ...await loadPage(route, pageCursors.at(-1)) };
    // The rows must not move while the operator selects among them.
    const isSelecting = source.value?.reloadCount === reloadCount &&
      (selection.includesAny(source.value.records) || document.querySelector("[data-key=Results]:hover .selection"));
    return isSelecting ? { ...source.value, isPaused: true } : listing;
  });
  const reload = () => {
    reloadCount++;
    source.reload();
  };
  const contradiction = explainContradiction(completeRoute(route));
  const createPageButton = (label, listing, ...nextCursors) => createButton(label, () => {
    pageCursors.splice(nextCursors.length > 0 ? listing.pageIndex : listing.pageIndex - 1, Infinity, ...nextCursors);
    saveState();
    reload();
  });
  const renderListing = (listing) => createCard(
    [
      "Results",
      createElement("span", { class: "muted" }, `page ${listing.pageIndex + 1}, ${buildFilter(route).newest_first ? "newest" : "oldest"} first`),
      listing.pageIndex > 0 && createPageButton("Previous", listing),
      listing.truncated && createPageButton("Next", listing, listing.cursors),
    ],
    contradiction && createNote(contradiction),
    selection.createCodeButtons(listing.records),
    createRecordTable(listing, selection),
    selection.createActionBar(listing.records, listing.isPaused && `The list is paused, and ${formatAge(listing.loadedAt)} old.`, reload));
  const render = () => [
    createElement("h1", {}, "Calls", route.label && createElement("span", { class: "actions" },
      createPurgeButton("Purge label", `the calls with ${shortenText(route.label, maxLabelLength)}`, { labels: buildFilter(route).labels }, reload))),
    createFilterForm(completeRoute(route)),
    source.render(renderListing),
  ];
  return { sources: [source], render };
}

function createFilterForm(route) {
  const createInput = (name, label, placeholder) =>
    createElement("label", {}, label, createElement("input", { name, placeholder, value: route[name], spellcheck: "false", autocomplete: "off" }));
  const createSelect = (name, label, options) => createElement("label", {}, label, createElement("select", { name },
    Object.entries(options).map(([value, text]) => createElement("option", { value, selected: route[name] === value }, text))));
  const onsubmit = (event) => {
    event.preventDefault();
    const fields = [...new FormData(event.target)].map(([name, value]) => [name, value.trim()]);
    location.hash = encodeParameters({ view: "calls", ...Object.fromEntries(fields) });
  };
  return createElement("form", { id: "filter", class: "card", onsubmit },
    createSelect("state", "State", stateLabels),
    createSelect("kind", "Side", { call: "caller", run: "callee", both: "both" }),
    createSelect("problem", "Problem", problemLabels),
    createInput("search", "Key or label value"),
    createInput("label", "Label", "name=value"),
    createInput("method", "Method", "payments.*"),
    createInput("error_code", "Error code"),
    createInput("service", "In service"),
    createInput("instance", "In instance"),
    createInput("peer", "Other instance"),
    createElement("button", {}, "Apply"));
}

export const createLabelLinks = (labels) => Object.entries(labels).map((entry) => entry.join("="))
  .map((label) => [createLink({ view: "calls", state: "all", label }, shortenText(label, maxLabelLength), "label"), " "]);

// selection is a RedriveSelection, or undefined.
export function createRecordTable({ records, truncated, failures }, selection) {
  const isIncomplete = records.length === 0 && (truncated || failures.length > 0);
  const gap = truncated ? "more records remain to be searched" : "some records are unavailable";
  return [
    isIncomplete ? createNote(`None so far; ${gap}.`) : createTable(records, getRecordKey, {
      Call: (record) => [selection?.createCheckbox(record), createCallLink(record.call_id)],
      Method: (record) => record.method,
      State: (record) => createBadge(["paused", "suspended"].find((flag) => record[flag]) ?? record.state),
      Caller: (record) => (record.kind === "run" ? record.peer : record.instance),
      Callee: (record) => (record.kind === "run" ? record.instance : record.peer),
      Age: (record) => formatAge(record.created_at),
      Detail: (record) => [
        createText(record.waiting ?? formatError(record.error)),
        record.labels && createNote(createLabelLinks(record.labels)),
        record.redriven_as && createNote("Re-driven as ", createCallLink(record.redriven_as)),
      ],
    }),
    failures.length > 0 && createElement("div", { class: "muted", "data-key": "failures" },
      createText(`The records of these instances are missing: ${failures.map(({ instance }) => instance).join(", ")}. ${failures[0].error.message}`)),
  ];
}
