import { encodeParameters, requestToken, saveToken } from "./api.js";
import { createCallView } from "./call.js";
import { createCallsView } from "./calls.js";
import { updateContent } from "./dom.js";
import { createFleetView } from "./fleet.js";
import { createInstanceView } from "./instance.js";

const callIdPattern = /^["']?([0-9a-f]{16}-\d+)["']?,?$/i;
const redrawIntervalMs = 1000;

const main = document.querySelector("main");
const loginForm = document.querySelector("#login");

// A view is {sources, render}: its instances of Source, and a function that returns its nodes.
let view;
let viewLifetime;

// The fragment holds the route, such as "#call=ID", "#instance=NAME", "#service=NAME" or "#view=calls&state=failed".
function createView(route) {
  if (route.view === "calls") return createCallsView(route);
  if (route.call) return createCallView(route.call, Boolean(route.payloads));
  if (route.instance) return createInstanceView(route.instance);
  return createFleetView(route.service);
}

async function openView() {
  const { token, ...route } = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  if (token) {
    saveToken(token);
    history.replaceState(null, "", `#${encodeParameters(route)}`);
  }
  viewLifetime?.abort();
  const { signal } = (viewLifetime = new AbortController());
  view = createView(route);
  main.replaceChildren();
  document.querySelector("dialog").close();
  await requestToken();
  if (!signal.aborted) for (const source of view.sources) source.refreshUntilAborted(signal, drawView);
}

function drawView() {
  const denial = view.sources.find((source) => source.error?.code === "permission_denied")?.error;
  loginForm.hidden = !denial;
  loginForm.querySelector("[role=alert]").textContent = denial?.message;
  updateContent(main, !denial && view.render());
}

function handleSubmit(form, handleValue) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    handleValue(form.elements[0].value.trim());
    form.reset();
  });
}

handleSubmit(document.querySelector("#search"), (text) => {
  const call = text.match(callIdPattern)?.[1];
  location.hash = encodeParameters(call ? { call } : { view: "calls", state: "all", search: text });
});
handleSubmit(loginForm, (token) => {
  saveToken(token);
  openView();
});

addEventListener("hashchange", openView);
addEventListener("redraw", drawView);
// Ages advance even while no answer arrives.
setInterval(() => document.hidden || drawView(), redrawIntervalMs);
openView();
