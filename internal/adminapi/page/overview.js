import { sendRequest } from "./api.js";
import {
  createBadge, createButton, createCallLink, createCard, createElement, createInstanceLink, createNote, createTable, createText, formatAge, formatError,
} from "./elements.js";
import { sumValues } from "./plots.js";

const listLimit = 10;
const openStates = ["pending", "running", "in_doubt"];

const getModeLabel = (summary) => (summary.draining && summary.mode === "active" ? "draining" : summary.mode);

export async function renderFleet(rates) {
  const replies = await sendRequest("status");
  if (replies.length === 1) return renderInstance(replies[0].instance, rates);
  const summaries = replies.filter((reply) => !reply.error).map((reply) => reply.result);
  const getSeverity = (reply) => (reply.error ? 2 : Math.sign(reply.result.problems.length));
  rates.addSummaries(summaries);
  return [
    createElement("h1", {}, "Fleet", createElement("small", { class: "muted" }, `${summaries.length} of ${replies.length} instances answer`)),
    createCounters(summaries),
    rates.createPlots(),
    createCard("Instances", createTable(replies.toSorted((a, b) => getSeverity(b) - getSeverity(a)), "The directory is empty.", {
      Instance: (reply) => createInstanceLink(reply.instance),
      State: (reply) => createBadge(reply.error?.code ?? getModeLabel(reply.result)),
      Backlog: (reply) => reply.result?.backlog_calls,
      Bound: (reply) => reply.result?.bound_calls,
      "Open runs": (reply) => reply.result?.open_runs,
      Problems: (reply) => createText(reply.error?.message ?? reply.result.problems.join("; ")),
    })),
  ];
}

export async function renderInstance(instance, rates) {
  const listRecords = (filter) => sendRequest("records/list", { instance }, { ...filter, limit: listLimit });
  const [summary, stats, calls, runs, hooks] = await Promise.all([
    sendRequest("summary", { instance }),
    sendRequest("stats", { instance }),
    listRecords({ kinds: ["call"], states: openStates }),
    listRecords({ kinds: ["run"], states: openStates }),
    listRecords({ failing_hook: true }),
  ]);
  rates.addSummaries([summary]);
  return [
    createElement("h1", {}, instance, createBadge(getModeLabel(summary)),
      createElement("span", { class: "muted id" }, `service ${summary.service} · up ${formatAge(summary.opened_at)}`)),
    summary.problems.length > 0 && createElement("p", { class: "banner bad" }, summary.problems.join(" · ")),
    createCounters([summary]),
    rates.createPlots(),
    createCard("Oldest open calls", createRecordTable(calls, "Callee")),
    createCard("Oldest open runs", createRecordTable(runs, "Caller")),
    createHooksCard(instance, hooks.records),
    createPeersCard(stats.peers),
    createMethodsCard(stats.methods),
  ];
}

function createCounters(summaries) {
  const counters = [
    ["Backlog calls", "backlog_calls", "warning"], ["Bound calls", "bound_calls", ""], ["Open runs", "open_runs", ""],
    ["Calls in doubt", "in_doubt_calls", "bad"], ["Failing hooks", "failing_hooks", "bad"], ["Unreachable peers", "unreachable_peers", "bad"],
  ];
  return createElement("div", { class: "counters" }, counters.map(([label, field, tone]) => {
    const total = sumValues(summaries.map((summary) => summary[field]));
    return createElement("div", { class: `card ${total > 0 ? tone : ""}` }, createNote(label), createElement("strong", {}, total.toLocaleString("en")));
  }));
}

function createRecordTable(page, peerHeading) {
  return [
    createTable(page.records, page.next_cursor ? "" : "None.", {
      Call: (record) => createCallLink(record.call_id),
      Method: (record) => record.method,
      State: (record) => createBadge(record.state),
      [peerHeading]: (record) => record.peer,
      Age: (record) => formatAge(record.created_at),
      Reason: (record) => createText(record.waiting),
    }),
    page.next_cursor && createNote("There may be more; run “callkernel calls list”."),
  ];
}

function createHooksCard(instance, records) {
  const retryButton = records.length > 0 && createButton("Retry now", { path: "hooks/retry", instance, body: {} });
  return createCard(["Failing hooks", retryButton], createTable(records, "None.", {
    Call: (record) => createCallLink(record.call_id),
    Method: (record) => record.method,
    Hook: (record) => record.hook.name + (record.hook.suspended ? " (suspended)" : ""),
    Failures: (record) => record.hook.failures,
    Error: (record) => createText(formatError(record.hook.error)),
  }));
}

function getPeerLabel(peer) {
  if (peer.retired) return "retired";
  if (peer.connected) return peer.draining ? "draining" : "connected";
  return peer.last_error ? "unreachable" : "idle";
}

function createPeersCard(peers) {
  return createCard("Peers", createTable(peers?.toSorted((a, b) => !a.last_error - !b.last_error), "None.", {
    Peer: (peer) => peer.instance,
    Link: (peer) => createBadge(getPeerLabel(peer)),
    "Round trip, ms": (peer) => peer.round_trip_ns > 0 && peer.round_trip_ns / 1e6,
    Backlog: (peer) => peer.backlog_calls,
    Bound: (peer) => peer.bound_calls,
    Runs: (peer) => peer.open_runs,
    "Credit used": (peer) => peer.credit_calls_used,
    Credit: (peer) => peer.credit_calls,
    "Last error": (peer) => createText(peer.last_error),
  }));
}

function createMethodsCard(methods) {
  return createCard("Methods since the start of the process", createTable(methods, "None.", {
    Method: (method) => method.method,
    "Calls done": (method) => method.calls_finished.done,
    "Calls failed": (method) => method.calls_finished.failed,
    "Calls cancelled": (method) => method.calls_finished.cancelled,
    Backlog: (method) => method.backlog_calls,
    Bound: (method) => method.bound_calls,
    "Runs finished": (method) => sumValues(method.runs_finished),
    "Open runs": (method) => method.open_runs,
    "Active attempts": (method) => method.active_attempts,
  }));
}
