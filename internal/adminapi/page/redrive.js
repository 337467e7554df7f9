import { sendRequest } from "./api.js";
import { confirmChange } from "./dialog.js";
import { createElement, requestRedraw } from "./dom.js";
import { createButton, createCallLink, createText } from "./elements.js";

const maxCodeButtons = 4;

// The calls of a list that the operator has chosen to re-drive. It starts empty, since a failure can be the right outcome.
export class RedriveSelection {
  #ids = new Set();

  clear() {
    this.#ids.clear();
  }

  get isEmpty() {
    return this.#ids.size === 0;
  }

  createCheckbox({ call_id, redrivable }) {
    const onclick = ({ target }) => {
      this.#ids[target.checked ? "add" : "delete"](call_id);
      requestRedraw();
    };
    return redrivable && createElement("input", { type: "checkbox", "aria-label": `Select call ${call_id}`, checked: this.#ids.has(call_id), onclick });
  }

  // Returns a button that selects the calls of each error code, and one that re-drives the selected ones among records.
  // That one comes last in a row of their own, so that it moves nothing when it appears.
  createButtons(records, reload) {
    const callsByCode = Map.groupBy(records.filter((record) => record.redrivable), (call) => call.error?.code);
    return callsByCode.size > 0 && createElement("div", { class: "selection", "data-key": "selection" },
      [...callsByCode].slice(0, maxCodeButtons).map(([code, calls]) => createButton(`Select ${calls.length} with ${code}`, () => {
        for (const call of calls) this.#ids.add(call.call_id);
        requestRedraw();
      })),
      createRedriveButton(records.filter((record) => this.#ids.has(record.call_id)), reload, "accent"));
  }
}

// Returns a button for those of records that can be re-driven, if there are any. reload is called afterwards.
export function createRedriveButton(records, reload, tone) {
  const calls = records.filter((record) => record?.redrivable);
  const subject = calls.length === 1 ? "1 call" : `${calls.length} calls`;
  return calls.length > 0 && createButton(`Re-drive ${subject}`, () => confirmChange({
    title: `Re-drive ${subject}?`,
    consequences: [
      ...[...Map.groupBy(calls, (call) => `${call.method}, failed with ${call.error?.code}`)]
        .map(([kind, group]) => `${group.length} of ${kind}: ${group.map((call) => call.call_id).join(", ")}.`),
      "Each is made again as a new call with the same request.",
      "A long handler keeps the steps and children whose effect still stands.",
      "A failed call stays failed, and is re-driven at most once.",
    ],
    confirmLabel: "Confirm re-drive",
    apply: async () => {
      const results = await Promise.all([...Map.groupBy(calls, (call) => call.instance)].map(redriveOnInstance));
      reload();
      const isComplete = results.flat().every((result) => result.new_call_id);
      return { tone: isComplete ? "good" : "warning", content: createElement("ul", {}, results.flat().map(createOutcome)) };
    },
  }), tone);
}

// The failure of one instance must not hide the outcomes at the others.
function redriveOnInstance([instance, calls]) {
  const call_ids = calls.map((call) => call.call_id);
  return sendRequest("redrive", { instance }, { call_ids }).catch((error) => call_ids.map((call_id) => ({ call_id, reason: error.message })));
}

function createOutcome({ call_id, new_call_id, outcome, reason }) {
  const text = { redriven: " is re-driven as ", already_redriven: " was already re-driven as ", refused: " was refused: " }[outcome];
  return createElement("li", {}, createCallLink(call_id),
    text ?? " has no known outcome; try again: ", createCallLink(new_call_id), createText(reason));
}
