import { sendRequest } from "./api.js";
import { createLabelLinks } from "./calls.js";
import { confirmChange } from "./dialog.js";
import { createElement } from "./dom.js";
import {
  createBadge, createBanner, createButton, createCallLink, createCard, createInstanceLink, createLink, createNote, createText, getTone,
} from "./elements.js";
import { formatAge, formatError, formatTime } from "./format.js";
import { createPurgeButton } from "./purge.js";
import { createRedriveButton } from "./redrive.js";
import { Source } from "./source.js";
import { createTimeline } from "./timeline.js";

const maxPayloadLength = 65_536;
const cancelWaitNs = 2e9;

export function createCallView(call, withPayloads) {
  const source = new Source(() => sendRequest(`calls/${encodeURIComponent(call)}`, { payloads: withPayloads }));
  return { sources: [source], render: () => source.render((trace) => renderTrace(trace, withPayloads, source)) };
}

function renderTrace(trace, withPayloads, source) {
  const { caller, callee, cancel } = trace;
  return [
    createElement("h1", {}, trace.method, createBadge(trace.state), createElement("span", { class: "muted id" }, trace.call_id),
      createElement("span", { class: "actions" },
        !withPayloads && createLink({ call: trace.call_id, payloads: true }, "Show payloads"),
        createRedriveButton([caller], () => source.reload()),
        caller?.finished_at && createPurgeButton(caller.purged ? "Repeat purge" : "Purge call", `${trace.method} ${trace.call_id}`,
          { call_ids: [trace.call_id] }, () => source.reload()),
        cancel?.possible && createButton("Cancel call", () => confirmCancel(trace, source), "bad"),
        !cancel?.possible && trace.termination && createButton("Terminate run", () => confirmTermination(trace, source), "bad"))),
    createBanner("diagnosis", trace.needs_attention ? "bad" : getTone(trace.state), createText(trace.diagnosis),
      caller?.compensates && createNote("It undoes call ", createCallLink(caller.compensates), "."),
      caller?.redrives && createNote("It re-drives call ", createCallLink(caller.redrives), "."),
      caller?.redriven_as && createNote("It was re-driven as call ", createCallLink(caller.redriven_as), "."),
      caller?.parent && createNote("It is a child of call ", createCallLink(caller.parent), "."),
      cancel && !cancel.possible && createNote(cancel.consequences[0])),
    createCard(["Timeline", createElement("span", { class: "muted" }, "UTC, by each instance's clock")], createTimeline(trace)),
    createElement("div", { class: "columns" },
      createCard("Caller", caller ? createRecordDetails(caller) : createText(trace.note)),
      createCard("Callee", callee ? createRecordDetails(callee) : createText(trace.note ?? "The call is not assigned to an instance."))),
  ];
}

const describeCancel = {
  stopped: async ({ call_id, redrive }) => {
    const trace = await sendRequest(`calls/${encodeURIComponent(redrive ?? call_id)}`).catch(() => undefined);
    return { tone: "good", content: ["The cancel has stopped the call.", trace && createNote(createText(`Its state now: ${trace.diagnosis}`))] };
  },
  already_finished: ({ state }) => ({ tone: "warning", content: `The call had already finished as ${state}, so the cancel changed nothing.` }),
  requested: () => ({ tone: "warning", content: "The request is saved, and the callee has not decided yet. The call's page will show the outcome." }),
};

function confirmCancel({ method, call_id, caller, cancel }, source) {
  confirmChange({
    title: `Cancel ${method} ${call_id}?`,
    consequences: cancel.consequences,
    confirmLabel: "Confirm cancel",
    apply: async () => {
      const [result] = await sendRequest("cancel", { instance: caller.instance }, { call_ids: [call_id], wait_ns: cancelWaitNs });
      source.reload();
      return describeCancel[result.outcome](result);
    },
  });
}

function confirmTermination({ method, call_id, callee, termination }, source) {
  confirmChange({
    title: `Terminate ${method} ${call_id}?`,
    consequences: termination,
    confirmLabel: "Confirm termination",
    apply: async () => {
      const { outcome, state } = await sendRequest("terminate", { instance: callee.instance }, { call_id, run_id: callee.run_id });
      source.reload();
      if (outcome === "terminated") return { tone: "good", content: "The run is terminated. The call's page shows what stands of it." };
      return { tone: "warning", content: `The run had already finished as ${state}, so nothing has changed.` };
    },
  });
}

function createRecordDetails(record) {
  const fields = {
    Instance: createInstanceLink(record.instance),
    State: createBadge(record.state),
    Reason: createText(record.waiting),
    Labels: record.labels && createLabelLinks(record.labels),
    "Routing key": createText(record.routing_key),
    "Idempotency key": createText(record.idempotency_key),
    Priority: record.priority,
    "Fairness key": createText(record.fairness_key),
    Created: `${formatTime(record.created_at)} (${formatAge(record.created_at)} ago)`,
    Finished: formatTime(record.finished_at),
    Deadline: formatTime(record.deadline),
    Attempt: record.attempt,
    Progress: createText(record.progress),
    Cancel: [record.cancel_requested && "requested", record.cancel_disabled && "disabled by the handler"].filter(Boolean).join(", "),
    Error: createText(formatError(record.error)),
    Metadata: record.metadata && createPayload({ text: JSON.stringify(record.metadata, null, 2) }),
    Request: record.request && createPayload(record.request),
    Response: record.response && createPayload(record.response),
  };
  return createElement("dl", {}, Object.entries(fields).filter(([, value]) => value)
    .map(([label, value]) => [createElement("dt", { "data-key": label }, label), createElement("dd", { "data-key": label }, value)]));
}

// The payload is shown as stored: parsing it to indent it would round large integers.
function createPayload(payload) {
  const text = payload.text ?? `base64: ${payload.base64}`;
  return [
    createElement("pre", {}, text.slice(0, maxPayloadLength)),
    text.length > maxPayloadLength && createNote("Truncated; run “callkernel calls show --payloads”."),
  ];
}
