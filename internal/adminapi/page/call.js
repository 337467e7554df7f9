import { sendRequest } from "./api.js";
import { createBadge, createButton, createCallLink, createCard, createElement, createNote, formatAge, formatError, getTone } from "./elements.js";

const maxPayloadLength = 65_536;

export async function renderCall(call, withPayloads) {
  const trace = await sendRequest(`calls/${encodeURIComponent(call)}`, { payloads: withPayloads });
  return [
    createElement("h1", {}, trace.method, createBadge(trace.state), createElement("span", { class: "muted id" }, trace.call_id),
      !withPayloads && createButton("Show payloads", { route: { call, payloads: true } }), createCancelButton(trace)),
    createElement("p", { id: "diagnosis", class: `banner ${trace.caller?.hook?.error || trace.callee?.hook?.error ? "bad" : getTone(trace.state)}` },
      trace.diagnosis),
    createElement("div", { class: "columns" },
      createCard("Caller", trace.caller ? createRecordDetails(trace.caller) : createNote(trace.note)),
      createCard("Callee", trace.callee ? createRecordDetails(trace.callee) : createNote(trace.note ?? "The call is not assigned to an instance."))),
    (trace.children || trace.callee?.children_truncated) && createCard("Children", createChildTree(trace)),
  ];
}

function createCancelButton({ caller }) {
  return caller && !caller.finished_at && !caller.cancel_requested && createButton("Cancel call", {
    path: "cancel",
    instance: caller.instance,
    body: { call_ids: [caller.call_id] },
    confirmation: `Cancel ${caller.method} ${caller.call_id}?`,
  }, "bad");
}

function createRecordDetails(record) {
  const formatTime = (time) => time && new Date(time).toISOString().replace("T", " ").replace("Z", " UTC");
  const fields = {
    Instance: record.instance,
    State: createBadge(record.state),
    Reason: record.waiting,
    Parent: record.parent && createCallLink(record.parent),
    Created: `${formatTime(record.created_at)} (${formatAge(record.created_at)} ago)`,
    Finished: formatTime(record.finished_at),
    Deadline: formatTime(record.deadline),
    Attempt: record.attempt,
    Progress: record.progress,
    Cancel: [record.cancel_requested && "requested", record.cancel_disabled && "disabled by the handler"].filter(Boolean).join(", "),
    Error: formatError(record.error),
    Metadata: record.metadata && createPayload({ text: JSON.stringify(record.metadata, null, 2) }),
    Request: record.request && createPayload(record.request),
    Response: record.response && createPayload(record.response),
  };
  return createElement("dl", {}, Object.entries(fields).filter(([, value]) => value)
    .map(([label, value]) => [createElement("dt", {}, label), createElement("dd", {}, value)]));
}

// The payload is shown as stored: parsing it to indent it would round large integers.
function createPayload(payload) {
  const text = payload.text ?? `base64: ${payload.base64}`;
  return [
    createElement("pre", {}, text.slice(0, maxPayloadLength)),
    text.length > maxPayloadLength && createNote("Truncated; run “callkernel calls show --payloads”."),
  ];
}

function createChildTree(trace) {
  return createElement("ul", { class: "tree" },
    trace.children?.map((child) => createElement("li", {},
      createElement("div", {}, createElement("strong", {}, child.method), createBadge(child.state), child.caller.peer, createCallLink(child.call_id)),
      createNote(child.diagnosis),
      createChildTree(child))),
    trace.callee?.children_truncated && createElement("li", {}, createNote("There may be more children.")));
}
