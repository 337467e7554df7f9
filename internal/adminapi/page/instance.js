import { sendRequest } from "./api.js";
import { createRecordTable, loadRecords } from "./calls.js";
import { confirmChange } from "./dialog.js";
import { createElement } from "./dom.js";
import {
  createBadge, createBanner, createButton, createCallLink, createCard, createCountLink, createLink, createServiceLink, createTable, createText,
} from "./elements.js";
import { formatAge, formatError, sumValues } from "./format.js";
import { createPauseButton, createPausesCard } from "./pauses.js";
import { RateHistory } from "./plots.js";
import { Source } from "./source.js";
import {
  createCopies, createCounters, createSchedulesCard, createStateBadge, createStatusSource, describeProblems, getFigures, memberColumns,
} from "./status.js";

const previewLimit = 10;

export function createInstanceView(instance) {
  const rates = new RateHistory();
  const status = createStatusSource({ instance }, rates);
  const isAvailable = () => status.value && getFigures(status.value.instances[0]);
  const createPreview = (title, route, isNeeded = () => true) => {
    const source = new Source(async () => isNeeded() && loadRecords(route, previewLimit));
    const heading = [title, createLink({ view: "calls", ...route }, "All, with filters")];
    return { source, render: () => createCard(heading, source.render((listing) => listing && createRecordTable(listing))) };
  };
  // This list asks every other instance, so it is loaded only when it matters.
  const waiting = createPreview("Calls that wait for it", { peer: instance }, () => !isAvailable());
  const calls = createPreview("Oldest open calls", { instance });
  const runs = createPreview("Oldest open runs", { instance, kind: "run" });
  const hooks = new Source(() => loadRecords({ instance, problem: "hook" }, previewLimit));
  const stats = new Source(() => sendRequest("stats", { instance }));

  const renderDetails = ({ instances, schedules, pauses }) => [
    createPausesCard(pauses, () => status.reload()),
    createCounters(instances, { instance }),
    rates.createPlots(),
    hooks.value?.records.length > 0 && createHooksCard(instance, hooks),
    calls.render(),
    runs.render(),
    createCard("Peers", stats.render(({ peers }) => createPeersTable(instance, peers))),
    createCard("Methods since the instance started on this node", stats.render((value) => createMethodsTable(value, () => status.reload()))),
    createSchedulesCard(schedules),
  ];
  return {
    sources: [status, waiting.source, calls.source, runs.source, hooks, stats],
    render: () => status.render((value) => [
      renderHeading(value.instances[0]),
      isAvailable() ? renderDetails(value) : waiting.render(),
      createCard(["Replicas", createElement("span", { class: "muted" }, createCopies(value.instances[0].replica))],
        createTable(value.members?.[instance], (member) => member.node, memberColumns)),
    ]),
  };
}

function renderHeading(instance) {
  const { replica, result } = instance;
  const problems = describeProblems(instance);
  return [
    createElement("h1", {}, instance.instance, createStateBadge(instance), createElement("small", { class: "muted" },
      "service ", createServiceLink(instance.service),
      replica?.running && ` · on node ${replica.node}`,
      result?.opened_at && ` · up ${formatAge(result.opened_at)}`,
      replica?.is_failover && ` · after a failover from ${replica.previous_leader}`)),
    problems && createBanner("problems", "bad", createText(problems)),
  ];
}

function createHooksCard(instance, hooks) {
  const retryButton = createButton("Retry now", () => confirmChange({
    title: `Retry the failing hooks of ${instance}?`,
    consequences: ["Each failing hook and suspended run is run again now, instead of after its backoff."],
    confirmLabel: "Retry",
    apply: async () => {
      const { hook_count } = await sendRequest("hooks/retry", { instance }, {});
      return { tone: "good", content: `Hooks scheduled to run again: ${hook_count}` };
    },
  }));
  return createCard(["Failing hooks", retryButton], hooks.render(({ records }) =>
    createTable(records, (record) => record.kind + record.call_id, {
      Call: (record) => createCallLink(record.call_id),
      Method: (record) => record.method,
      Hook: (record) => record.hook.name + (record.hook.suspended ? " (suspended)" : ""),
      Failures: (record) => record.hook.failures,
      Error: (record) => createText(formatError(record.hook.error)),
    })));
}

function getPeerLabel(peer) {
  if (peer.retired) return "retired";
  if (peer.connected) return peer.draining ? "draining" : "connected";
  return peer.last_error ? "unreachable" : "idle";
}

const createPeersTable = (instance, peers) => createTable(peers?.toSorted((a, b) => !a.last_error - !b.last_error), (peer) => peer.instance, {
  Peer: (peer) => peer.instance,
  Link: (peer) => createBadge(getPeerLabel(peer)),
  "Round trip, ms": (peer) => peer.round_trip_ns > 0 && peer.round_trip_ns / 1e6,
  Backlog: (peer) => createCountLink(peer.backlog_calls, { instance, peer: peer.instance, state: "pending" }),
  Bound: (peer) => createCountLink(peer.bound_calls, { instance, peer: peer.instance }),
  Runs: (peer) => peer.open_runs,
  "Credit used": (peer) => peer.credit_calls_used,
  Credit: (peer) => peer.credit_calls,
  "Last error": (peer) => createText(peer.last_error),
});

function createMethodsTable({ instance, service, methods }, reload) {
  const createColumn = (getCount, filter) => (stats) => createCountLink(getCount(stats), { instance, method: stats.method, ...filter });
  return createTable(methods, (stats) => stats.method, {
    Method: (stats) => stats.method,
    "Calls done": createColumn((stats) => stats.calls_finished.done, { state: "done" }),
    "Calls failed": createColumn((stats) => stats.calls_finished.failed, { state: "failed" }),
    "Calls cancelled": createColumn((stats) => stats.calls_finished.cancelled, { state: "cancelled" }),
    Backlog: createColumn((stats) => stats.backlog_calls, { state: "pending" }),
    Bound: createColumn((stats) => stats.bound_calls, {}),
    "Runs finished": (stats) => sumValues(stats.runs_finished),
    "Open runs": createColumn((stats) => stats.open_runs, { kind: "run" }),
    "Keep failing": createColumn((stats) => stats.retrying_runs, { problem: "retrying" }),
    Suspended: createColumn((stats) => stats.suspended_runs, { problem: "suspended" }),
    "Active attempts": (stats) => stats.active_attempts,
    "": ({ method, paused }) => (paused ? createBadge("paused") : method.startsWith(`${service}.`) && createPauseButton(service, method, reload)),
  });
}
