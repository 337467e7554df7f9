// The parts of a status that the fleet, service and instance views share.
import { sendRequest } from "./api.js";
import { createElement } from "./dom.js";
import { createBadge, createCallLink, createCard, createInstanceLink, createLink, createNote, createTable, createText } from "./elements.js";
import { formatCount, formatDuration, formatRelativeTime, sumValues } from "./format.js";
import { Source } from "./source.js";

// selection is {}, {service} or {instance}.
export const createStatusSource = (selection, rates) => new Source(async () => {
  const status = await sendRequest("fleet", selection);
  const summaries = status.instances.map(getFigures).filter((summary) => summary?.opened_at);
  rates.addSummaries(summaries, status.instances.length);
  return status;
});

export const hasAnswered = (target) => !target.error && !target.age_ns;

// Returns the current figures of an instance or a node, or undefined. An instance without a majority reports none.
export const getFigures = (target) => (hasAnswered(target) && target.result.mode !== "waiting" ? target.result : undefined);

// Combines the counts of targets, of which undefined ones are unknown. The result is then a lower bound, and never shown as 0.
export function combineCounts(counts, { combine = sumValues, isComplete = true } = {}) {
  const known = counts.filter((count) => count !== undefined);
  const total = known.length > 0 ? combine(known) : 0;
  if (isComplete && known.length === counts.length) return { total, text: formatCount(total) };
  return { total, text: total > 0 ? `≥ ${formatCount(total)}` : "?" };
}

export const createCount = (counts, options) => createElement("span", { class: "count" }, combineCounts(counts, options).text);

// target is an instance or a node. The result is undefined if it has answered in time.
export const describeSilence = ({ error, age_ns }) =>
  error?.message ?? (age_ns && `It does not answer. Its figures are ${formatDuration(age_ns / 1e6)} old.`);

export const describeProblems = (instance) => describeSilence(instance) || instance.result.problems.join("; ");

export function createStateBadge({ error, age_ns, result }) {
  if (error || age_ns) return createBadge(error?.code ?? "stale");
  if (result.mode === "waiting") return createBadge("no_majority");
  return createBadge((result.mode === "active" && ((result.draining && "draining") || (result.pauses && "paused"))) || result.mode);
}

const isLeader = (replica) => replica && replica.leader === replica.node;

// Returns the lag of each member of a replica's group, which is undefined where it is unknown.
const listLags = (replica) =>
  (isLeader(replica) && replica.members ? replica.members.map((member) => (member.lag_unknown ? undefined : member.lag_entries)) : [undefined]);

export const createMaxLag = (replicas) => createCount(replicas.flatMap(listLags), { combine: (lags) => Math.max(...lags) });

export const lacksCopies = (replica) => replica && (!isLeader(replica) || replica.copies < replica.desired_copies);

export function createCopies(replica) {
  if (!replica) return undefined;
  if (replica.desired_copies === 1 && replica.copies <= 1) return "single copy";
  const text = `${isLeader(replica) ? replica.copies : "?"} of ${replica.desired_copies}`;
  return lacksCopies(replica) ? createElement("span", { class: "badge bad" }, text) : text;
}

// Each counter is [label, its count in a summary, tone if not 0, route of its list]. Those with the tone "bad" are hidden at 0.
const counters = [
  ["Calls in doubt", (summary) => summary.in_doubt_calls, "bad", { state: "in_doubt" }],
  ["Runs that keep failing", (summary) => summary.retrying_runs, "bad", { problem: "retrying" }],
  ["Suspended runs", (summary) => summary.suspended_runs, "bad", { problem: "suspended" }],
  ["Failing compensations", (summary) => summary.failing_compensations, "bad", { problem: "compensation" }],
  ["Failing hooks", (summary) => summary.failing_hooks, "bad", { problem: "hook" }],
  ["Backlog calls", (summary) => summary.backlog_calls, "warning", { state: "pending" }],
  ["Bound calls", (summary) => summary.bound_calls, "", {}],
  ["Open runs", (summary) => summary.open_runs, "", { kind: "run" }],
  ["Failed calls", (summary) => summary.failed_calls, "warning", { state: "failed" }],
];

export function createCounters(instances, selection, absentCount = 0) {
  const summaries = [...instances.map(getFigures), ...Array(absentCount)];
  const missingCount = summaries.filter((summary) => !summary).length;
  return [
    createElement("div", { "data-key": "counters", class: "counters" }, counters.map(([label, getCount, tone, filter]) => {
      const isComplete = filter.state !== "failed" || !summaries.some((summary) => summary?.more_failed_calls);
      const { total, text } = combineCounts(summaries.map((summary) => summary && getCount(summary)), { isComplete });
      return (total > 0 || tone !== "bad") && createLink({ view: "calls", ...selection, ...filter },
        [createNote(label), createElement("strong", {}, text)], `card ${total > 0 ? tone : ""}`);
    })),
    missingCount > 0 && createNote(`The counts and plots lack ${missingCount} of ${summaries.length} instances, whose figures are unknown.`),
  ];
}

export const memberColumns = {
  Node: (member) => member.node,
  Role: (member) => createBadge(member.role),
  Term: (member) => member.has_answered && member.term,
  "Last entry": (member) => member.has_answered && member.last_index,
  "Lag, commits": (member) => member.lag_entries,
  Problem: (member) => createText(member.problem),
};

export const createSchedulesCard = (schedules) => schedules.length > 0 && createCard("Schedules",
  createTable(schedules, (schedule) => `${schedule.service} ${schedule.name}`, {
    Schedule: (schedule) => schedule.name,
    Cron: (schedule) => `${schedule.cron} (${schedule.time_zone})`,
    Method: (schedule) => schedule.method,
    Owner: (schedule) => createInstanceLink(schedule.owner),
    "Last tick": (schedule) => formatRelativeTime(schedule.last_tick_at),
    "Last call": (schedule) => createCallLink(schedule.last_call),
    "Next tick": (schedule) => (schedule.firing ? formatRelativeTime(schedule.next_tick_at) : "not reported by its owner"),
  }));
