import { saveToken, sendRequest } from "./api.js";
import { renderCall } from "./call.js";
import { updateChildren } from "./elements.js";
import { renderFleet, renderInstance } from "./overview.js";
import { RateHistory } from "./plots.js";

const minRefreshIntervalMs = 1000;
// A view that is slow to load is refreshed less often, which bounds the load that an open page causes.
const idleToLoadRatio = 4;

const main = document.querySelector("main");
const errorBanner = document.querySelector("#error");
const loginForm = document.querySelector("#login");

// The view that is being shown. The fragment holds its route, such as "#call=ID" or "#instance=NAME".
let currentView;

function openView() {
  const route = new URLSearchParams(location.hash.slice(1));
  if (route.has("token")) {
    saveToken(route.get("token"));
    route.delete("token");
    history.replaceState(null, "", `#${route}`);
  }
  currentView = { route, rates: new RateHistory() };
  main.replaceChildren();
  errorBanner.hidden = true;
  refreshUntilClosed(currentView);
}

async function refreshUntilClosed(view) {
  while (view === currentView) {
    const startTime = performance.now();
    const [nodes, error] = await renderView(view).then((rendered) => [rendered], (reason) => [undefined, reason]);
    if (view !== currentView) return;
    if (nodes) updateChildren(main, nodes.filter(Boolean));
    main.classList.toggle("stale", !nodes);
    errorBanner.hidden = !error;
    errorBanner.textContent = error?.message;
    loginForm.hidden = error?.code !== "permission_denied";
    const delayMs = Math.max(minRefreshIntervalMs, (performance.now() - startTime) * idleToLoadRatio);
    // A hidden tab gets no animation frames, so it sends no requests.
    await new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve), delayMs));
  }
}

function renderView({ route, rates }) {
  if (route.get("call")) return renderCall(route.get("call"), route.has("payloads"));
  if (route.get("instance")) return renderInstance(route.get("instance"), rates);
  return renderFleet(rates);
}

function handleSubmit(form, handleValue) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    handleValue(form.elements[0].value.trim());
    form.reset();
  });
}

handleSubmit(document.querySelector("#search"), (call) => { location.hash = new URLSearchParams({ call }); });
handleSubmit(loginForm, (token) => {
  saveToken(token);
  openView();
});

main.addEventListener("click", ({ target }) => {
  if (!target.dataset.action) return;
  const { route, path, instance, body, confirmation } = JSON.parse(target.dataset.action);
  if (route) location.hash = new URLSearchParams(route);
  else if (!confirmation || confirm(confirmation)) sendRequest(path, { instance }, body).catch((error) => alert(error.message));
});

addEventListener("hashchange", openView);
openView();
