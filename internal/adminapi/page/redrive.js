import { sendRequest } from "./api.js";
import { confirmChange } from "./dialog.js";
import { createElement, requestRedraw } from "./dom.js";
import { createButton, createCallLink, createNote, createText } from "./elements.js";
import { formatError, formatQuantity } from "./format.js";

const maxCodeButtons = 4;
const maxListedIds = 5;
const maxRequestCalls = 500;
const maxRefreshedCalls = 25;
const refreshDelayMs = 500;

// In the order in which the result lists them.
const outcomeTexts = {
  unknown: { total: "without a known outcome", line: " has no known outcome; try again: " },
  refused: { total: "refused", line: " was refused: " },
  already_redriven: { total: "already re-driven", line: " was already re-driven as " },
  redriven: { total: "re-driven", line: " is re-driven as " },
};

// The calls of a list, on any of its pages, that the operator has chosen to re-drive. It starts empty, since a failure can be the right outcome.
export class RedriveSelection {
  #calls;
  #onChange;

  // calls is an earlier value of the property with that name.
  constructor(calls, onChange) {
    this.#calls = new Map(calls.map((call) => [call.call_id, call]));
    this.#onChange = onChange;
  }

  get calls() {
    return [...this.#calls.values()];
  }

  includesAny(records) {
    return records.some((record) => this.#calls.has(record.call_id));
  }

  #setSelected(records, isSelected) {
    for (const { call_id, instance, method, error, redrivable } of records) {
      if (isSelected) this.#calls.set(call_id, { call_id, instance, method, error: { code: error?.code }, redrivable });
      else this.#calls.delete(call_id);
    }
    this.#onChange();
    requestRedraw();
  }

  createCheckbox(record) {
    return record.redrivable && createElement("input", {
      type: "checkbox", "aria-label": `Select call ${record.call_id}`, checked: this.#calls.has(record.call_id),
      onclick: ({ target }) => this.#setSelected([record], target.checked),
    });
  }

  // Returns a button that selects the calls of each error code among records.
  createCodeButtons(records) {
    const callsByCode = Map.groupBy(records.filter((record) => record.redrivable), (call) => call.error?.code);
    return callsByCode.size > 0 && createElement("div", { class: "selection", "data-key": "selection" }, [...callsByCode].slice(0, maxCodeButtons)
      .map(([code, calls]) => createButton(`Select ${calls.length} with ${code}`, () => this.#setSelected(calls, true))));
  }

  // Returns a bar at the lower edge of the window, with status and the actions. Its height is fixed, so that no row moves when they change.
  createActionBar(records, status, reload) {
    const { calls } = this;
    const clearSelection = () => this.#setSelected(calls, false);
    return (calls.length > 0 || records.some((record) => record.redrivable)) && createElement("div", { class: "action-bar", "data-key": "actions" },
      createElement("span", { class: "muted", role: "status" }, status || (calls.length === 0 && "Select failed calls to re-drive them.")),
      calls.length > 0 && createButton("Clear", clearSelection),
      createRedriveButton(calls, () => {
        clearSelection();
        reload();
      }, "accent"));
  }
}

const formatCallIds = (calls) =>
  calls.slice(0, maxListedIds).map((call) => call.call_id).join(", ") + (calls.length > maxListedIds ? ` and ${calls.length - maxListedIds} more` : "");

// Returns a button for those of records that can be re-driven, if there are any. reload is called afterwards.
export function createRedriveButton(records, reload, tone) {
  const calls = records.filter((record) => record?.redrivable);
  const subject = formatQuantity(calls.length, "call");
  return calls.length > 0 && createButton(`Re-drive ${subject}`, () => confirmChange({
    title: `Re-drive ${subject}?`,
    consequences: [
      ...[...Map.groupBy(calls, (call) => `${call.method}, failed with ${call.error?.code}`)]
        .map(([kind, group]) => `${group.length} of ${kind}: ${formatCallIds(group)}.`),
      "Each is made again as a new call with the same request.",
      "A long handler keeps the steps and children whose effect still stands.",
      "A failed call stays failed, and is re-driven at most once.",
    ],
    confirmLabel: "Confirm re-drive",
    apply: async () => {
      const results = await Promise.all([...Map.groupBy(calls, (call) => call.instance)].map(redriveOnInstance));
      reload();
      return describeResults(results.flat());
    },
  }), tone);
}

// The failure of one request must not hide the outcomes of the others.
async function redriveOnInstance([instance, calls]) {
  const results = [];
  for (let start = 0; start < calls.length; start += maxRequestCalls) {
    const call_ids = calls.slice(start, start + maxRequestCalls).map((call) => call.call_id);
    results.push(...await sendRequest("redrive", { instance }, { call_ids })
      .catch((error) => call_ids.map((call_id) => ({ call_id, reason: error.message }))));
  }
  return results;
}

// A callee can refuse a new call until its handler starts.
const isUndecided = (result) => result.new_call_id && !result.isDecided;

// Returns result with the decision of the callee, if that is known.
async function refreshResult(result) {
  const trace = await sendRequest(`calls/${encodeURIComponent(result.new_call_id)}`).catch(() => undefined);
  const call = trace?.caller;
  if (!call?.attempt && !call?.finished_at) return result;
  const isRefused = !call.attempt && call.state === "failed";
  return { ...result, isDecided: true, ...(isRefused && { outcome: "refused", reason: formatError(call.error) }) };
}

// Asks about the undecided results that have waited longest.
async function refreshResults(results) {
  await new Promise((resolve) => setTimeout(resolve, refreshDelayMs));
  const selected = new Set(results.filter(isUndecided).sort((a, b) => (a.refreshCount ?? 0) - (b.refreshCount ?? 0)).slice(0, maxRefreshedCalls));
  return describeResults(await Promise.all(results.map((result) =>
    (selected.has(result) ? refreshResult({ ...result, refreshCount: (result.refreshCount ?? 0) + 1 }) : result))));
}

// The counts come first, and then the calls that need attention.
function describeResults(results) {
  const resultsByOutcome = Object.groupBy(results, ({ outcome }) => (outcome in outcomeTexts ? outcome : "unknown"));
  const groups = Object.entries(outcomeTexts).map(([outcome, texts]) => ({ ...texts, results: resultsByOutcome[outcome] })).filter((group) => group.results);
  const undecidedCount = results.filter(isUndecided).length;
  const needsAttention = resultsByOutcome.refused || resultsByOutcome.unknown;
  return {
    tone: needsAttention ? "warning" : undecidedCount > 0 ? "" : "good",
    content: [
      createElement("strong", {}, groups.toReversed().map((group) => `${group.results.length} ${group.total}`).join(", ")),
      undecidedCount > 0 && createNote(`Not started yet, so that a callee can still refuse: ${formatQuantity(undecidedCount, "call")}.`),
      createElement("ul", {}, groups.map((group) => group.results.map(({ call_id, new_call_id, reason }) =>
        createElement("li", {}, createCallLink(call_id), group.line, createText(reason),
          reason && new_call_id && " The new call is ", createCallLink(new_call_id))))),
    ],
    refresh: undecidedCount > 0 && (() => refreshResults(results)),
  };
}
