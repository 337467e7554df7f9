import { createElement, updateContent } from "./dom.js";
import { createBanner, createButton, createText } from "./elements.js";

const dialog = document.querySelector("dialog");
// The change that the dialog shows.
let shownChange;

function showDialog(title, content, ...buttons) {
  updateContent(dialog, [createElement("h2", {}, title), content, createElement("footer", {}, buttons)]);
  if (!dialog.open) dialog.showModal();
  dialog.querySelector("button")?.focus();
}

// Shows the consequences of a change, makes it once the operator confirms, and shows the outcome.
// apply resolves to {tone, content}.
export function confirmChange(change) {
  const { title, consequences, confirmLabel, apply } = (shownChange = change);
  const createCloseButton = (label) => createButton(label, () => dialog.close());
  const applyChange = async ({ detail: clickCount }) => {
    // The first click of a double click may have opened the dialog.
    if (clickCount > 1) return;
    showDialog(title, createBanner("outcome", "", "Waiting for the outcome…"));
    const { tone, content } = await apply().catch((error) => ({
      tone: "bad",
      content: createText(error.code === "unreachable" || !error.code ? `The change may or may not have been made: ${error.message}` : error.message),
    }));
    while (dialog.open && shownChange !== change) await new Promise((resolve) => dialog.addEventListener("close", resolve, { once: true }));
    shownChange = change;
    showDialog(title, createBanner("outcome", tone, content), createCloseButton("Close"));
  };
  showDialog(title, createElement("ul", {}, consequences.map((text) => createElement("li", {}, text))),
    createCloseButton("Back"), createButton(confirmLabel, applyChange, "bad"));
}
