// The token is sent as a header and never as a cookie, so another site's request cannot carry it. It is kept per tab, so
// it does not outlive the browser. A new tab gets it from the open ones.
const tokenKey = "callkernel-token";
const tokenChannel = new BroadcastChannel(tokenKey);
const tokenWaitMs = 500;
const requestTimeoutMs = 30_000;

const getToken = () => sessionStorage.getItem(tokenKey);
export const saveToken = (token) => sessionStorage.setItem(tokenKey, token);

tokenChannel.addEventListener("message", ({ data }) => {
  if (data.isRequest && getToken()) tokenChannel.postMessage({ token: getToken() });
  else if (data.token && !getToken()) saveToken(data.token);
});

// Resolves when another tab has answered, or after a timeout. A later answer still takes effect.
export function requestToken() {
  if (getToken()) return Promise.resolve();
  tokenChannel.postMessage({ isRequest: true });
  return new Promise((resolve) => {
    tokenChannel.addEventListener("message", resolve, { once: true });
    setTimeout(resolve, tokenWaitMs);
  });
}

// Sends a GET, or a POST if body is given. A rejection has the API's error code as its "code".
export async function sendRequest(path, parameters = {}, body = undefined) {
  const token = getToken();
  const response = await fetch(`api/v1/${path}?${encodeParameters(parameters)}`, {
    method: body ? "POST" : "GET",
    headers: { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  if (response.ok) return response.json();
  const { error } = await response.json().catch(() => ({}));
  throw Object.assign(new Error(error?.message ?? `HTTP status ${response.status}`), { code: error?.code });
}

// Omits the parameters that have no value.
export const encodeParameters = (parameters) => String(new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)));
