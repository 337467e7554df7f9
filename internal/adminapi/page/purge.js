// The dialog that purges calls. It shows a dry run first, since a purge cannot be undone.
import { sendRequest } from "./api.js";
import { prepareChange } from "./dialog.js";
import { createButton, createNote, createText } from "./elements.js";
import { formatQuantity } from "./format.js";

// A purge reads all records of each instance.
const purgeTimeoutMs = 3_600_000;

const formatTotals = (totals) => `${formatQuantity(totals.call_count, "call")} and ${formatQuantity(totals.run_count, "run")}`;

const listProblems = ({ problem, failures }) =>
  [problem, ...failures.map(({ instance, error }) => `${instance}: ${error.message}`)].filter(Boolean).map((text) => createNote(createText(text)));

// selection is {labels} or {call_ids}, and subject names it. reload is called afterwards.
export function createPurgeButton(label, subject, selection, reload) {
  const sendPurge = (dry_run) => sendRequest("calls/purge", {}, { ...selection, dry_run }, purgeTimeoutMs);
  const apply = async () => {
    const totals = await sendPurge(false);
    reload();
    const problems = listProblems(totals);
    const content = [`Purged: ${formatTotals(totals)}.`, problems.length > 0 && [" The purge is incomplete, and can be repeated.", problems]];
    return { tone: problems.length > 0 ? "warning" : "good", content };
  };
  return createButton(label, () => prepareChange(`Purge ${subject}?`, async () => {
    const totals = await sendPurge(true);
    const openCalls = totals.open_count > 0 && `Open calls, which are not purged: ${totals.open_count}.`;
    if (totals.call_count === 0) return { tone: "warning", content: ["Nothing can be purged. ", openCalls, listProblems(totals)] };
    const consequences = [
      `It erases the payloads, labels, keys, error messages and steps of ${formatTotals(totals)}, children included. That cannot be undone.`,
      selection.labels && "It covers the finished calls with this label, whatever the other filters of the list select.",
      totals.redrivable_count > 0 && `Failed calls that can no longer be re-driven: ${totals.redrivable_count}.`,
      openCalls,
      ...listProblems(totals),
    ];
    return { consequences: consequences.filter(Boolean), confirmLabel: "Confirm purge", apply };
  }), "bad");
}
