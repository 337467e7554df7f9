// The pauses of methods and services, and the dialogs that start and end them.
import { sendRequest } from "./api.js";
import { confirmChange } from "./dialog.js";
import { createButton, createCard, createNote, createServiceLink, createTable, createText } from "./elements.js";
import { formatTime } from "./format.js";

// Sends one request to each instance of the service that the page knows, and reports those that have failed.
async function changeService(path, service, method, doneText, reload) {
  const { instances, absent_count } = await sendRequest("fleet", { service });
  const sendChange = ({ instance }) => sendRequest(path, { instance }, { method }).then(() => [], (error) => [`${instance}: ${error.message}`]);
  const failures = (await Promise.all(instances.map(sendChange))).flat();
  reload();
  if (absent_count) failures.push(`This node does not run ${absent_count} of the instances; “callkernel ${path} ${method ?? service}” reaches all.`);
  if (failures.length === 0) return { tone: "good", content: doneText };
  return { tone: "warning", content: ["The change is incomplete, and can be repeated.", failures.map((text) => createNote(createText(text)))] };
}

// Without method, the button pauses every method of service.
export const createPauseButton = (service, method, reload) => createButton(method ? "Pause" : "Pause service", () => confirmChange({
  title: `Pause ${method ?? service} on all instances?`,
  consequences: [
    "No attempt starts until you resume it. A running attempt continues until it returns, fails or waits.",
    "Calls wait, compensations too. They can be cancelled, and their deadlines still pass.",
    "Hooks, timers and queries are not paused.",
  ],
  confirmLabel: "Confirm pause",
  apply: () => changeService("pause", service, method, "It is paused.", reload),
}));

const createResumeButton = ({ service, method }, reload) => createButton("Resume", () => confirmChange({
  title: `Resume ${method ?? service} on all instances?`,
  consequences: ["The calls that have waited start, unless another pause covers them."],
  confirmLabel: "Confirm resume",
  apply: () => changeService("resume", service, method, "The pause has ended.", reload),
}));

export const createPausesCard = (pauses, reload) => pauses?.length > 0 && createCard("Pauses",
  createTable(pauses, (pause) => `${pause.service} ${pause.method}`, {
    "": (pause) => createResumeButton(pause, reload),
    Service: (pause) => createServiceLink(pause.service),
    Method: (pause) => pause.method ?? "all",
    Instances: (pause) => pause.instances.length,
    "Running attempts": (pause) => pause.running_attempts,
    Since: (pause) => formatTime(pause.paused_at),
    Operator: (pause) => pause.operator,
    Reason: (pause) => createText(pause.reason),
  }));
