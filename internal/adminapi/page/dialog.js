import { createElement, updateContent } from "./dom.js";
import { createBanner, createButton, createText } from "./elements.js";

const dialog = document.querySelector("dialog");
// The change that the dialog shows.
let shownChange;

const createCloseButton = (label) => createButton(label, () => dialog.close());

// Only content scrolls, so the title and the buttons stay in view.
function showDialog(title, content, ...buttons) {
  updateContent(dialog, [createElement("h2", {}, title), createElement("div", {}, content), createElement("footer", {}, buttons)]);
  if (!dialog.open) dialog.showModal();
  dialog.querySelector("footer button")?.focus();
  dialog.querySelector("div").scrollTop = 0;
}

const showOutcome = (title, { tone, content }) => showDialog(title, createBanner("outcome", tone, content), createCloseButton("Close"));

// Replaces the outcome of change for as long as the dialog shows it. That moves neither the focus nor the scroll position.
async function followOutcome(change, outcome) {
  while (outcome.refresh) {
    outcome = await outcome.refresh();
    if (!dialog.open || shownChange !== change) return;
    updateContent(dialog.querySelector("div"), [createBanner("outcome", outcome.tone, outcome.content)]);
  }
}

// Shows the consequences of a change, makes it once the operator confirms, and shows the outcome.
// apply resolves to {tone, content}. An outcome that can still change also has refresh, which resolves to the next one.
export function confirmChange(change) {
  const { title, consequences, confirmLabel, apply } = (shownChange = change);
  const applyChange = async ({ detail: clickCount }) => {
    // The first click of a double click may have opened the dialog.
    if (clickCount > 1) return;
    showDialog(title, createBanner("outcome", "", "Waiting for the outcome…"));
    const outcome = await apply().catch((error) => ({
      tone: "bad",
      content: createText(error.code === "unreachable" || !error.code ? `The change may or may not have been made: ${error.message}` : error.message),
    }));
    while (dialog.open && shownChange !== change) await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
    shownChange = change;
    showOutcome(title, outcome);
    await followOutcome(change, outcome);
  };
  showDialog(title, createElement("ul", {}, consequences.map((text) => createElement("li", {}, text))),
    createCloseButton("Back"), createButton(confirmLabel, applyChange, "bad"));
}

// confirmChange for a change whose consequences need a request. load resolves to its other fields, or to {tone, content} if there is none to make.
export async function prepareChange(title, load) {
  const preparation = (shownChange = {});
  showDialog(title, createBanner("outcome", "", "Loading…"), createCloseButton("Back"));
  const result = await load().catch((error) => ({ tone: "bad", content: createText(error.message) }));
  if (!dialog.open || shownChange !== preparation) return;
  if (result.apply) confirmChange({ title, ...result });
  else showOutcome(title, result);
}
