import { createElement } from "./dom.js";
import { createBadge, createCallLink, createNote, createText, getTone } from "./elements.js";
import { formatAge, formatClockTime, formatDuration, formatRelativeTime, formatTime } from "./format.js";

const activeStates = ["pending", "running", "waiting"];

export function createTimeline(trace) {
  const calls = new Map([...trace.children ?? [], ...trace.compensations ?? []].map((call) => [call.call_id, call]));
  return createElement("ol", { class: "timeline" },
    trace.callee?.steps_truncated && createElement("li", {}, createNote("Earlier steps are not shown.")),
    trace.timeline.map((event) => createEntry(event, calls.get(event.call_id))),
    createTruncationNote(trace));
}

const createTruncationNote = (trace) => trace.callee?.children_truncated && createElement("li", {}, createNote("There may be more children."));

function describeSpan({ state, started_at, ended_at }) {
  if (state === "retrying") return ended_at && `next attempt ${formatRelativeTime(ended_at)}`;
  if (ended_at && ["sleeping", "waiting"].includes(state)) return `ends ${formatRelativeTime(ended_at)}`;
  if (started_at && ended_at) return formatDuration(new Date(ended_at) - new Date(started_at));
  return activeStates.includes(state) && started_at && `for ${formatAge(started_at)}`;
}

// call is the trace of a child or a compensation, whose own children and compensations are listed below it.
function createEntry(event, call) {
  const key = event.call_id ?? `${event.kind} ${event.name}`;
  return createElement("li", { "data-key": key, class: call?.needs_attention ? "bad" : getTone(event.state) },
    createElement("div", { class: "entry" },
      createElement("time", { class: "muted id", title: formatTime(event.started_at) }, formatClockTime(event.started_at)),
      !["call", "attempt"].includes(event.kind) && createElement("span", { class: "muted" }, event.kind === "do" ? "step" : event.kind),
      createElement("strong", {}, event.name),
      createBadge(event.state),
      createElement("span", { class: "muted" }, [describeSpan(event), event.attempt > 1 && `in attempt ${event.attempt}`].filter(Boolean).join(", ")),
      createCallLink(event.call_id)),
    event.detail && createElement("div", { class: "muted" }, createText(event.detail)),
    call && createDescendants(call));
}

function createDescendants(trace) {
  const createEntries = (kind, calls = []) => calls.map((call) => createEntry({
    kind, name: call.method, state: call.state, started_at: call.caller.created_at, ended_at: call.caller.finished_at,
    detail: call.diagnosis, call_id: call.call_id,
  }, call));
  const entries = [...createEntries("child", trace.children), ...createEntries("compensation", trace.compensations)];
  return entries.length > 0 && createElement("ol", { class: "timeline" }, entries, createTruncationNote(trace));
}
