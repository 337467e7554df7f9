// The token is sent as a header and never as a cookie, so another site's request cannot carry it. It is kept per tab, so
// it does not outlive the browser. A new tab gets it from the open ones.
const tokenKey = "callkernel-token";
const tokenChannel = new BroadcastChannel(tokenKey);
const tokenWaitMs = 500;
const requestTimeoutMs = 30_000;
// The server accepts 64 KiB of headers.
const maxTokenLength = 16_384;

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

const createDenial = (message) => Object.assign(new Error(message), { code: "permission_denied" });

// A header holds bytes, so the token is sent in UTF-8. One that no header can hold is refused like a wrong one, which keeps the form.
function encodeAuthorization(token) {
  if (token.length > maxTokenLength) throw createDenial(`The token is too long: it has ${token.length} characters.`);
  if (/\p{Cc}/u.test(token)) throw createDenial("The token has a control character.");
  return `Bearer ${String.fromCharCode(...new TextEncoder().encode(token))}`;
}

// Sends a GET, or a POST if body is given. A rejection has the API's error code as its "code".
export async function sendRequest(path, parameters = {}, body = undefined, timeoutMs = requestTimeoutMs) {
  const token = getToken();
  const response = await fetch(`api/v1/${path}?${encodeParameters(parameters)}`, {
    method: body ? "POST" : "GET",
    headers: { "Content-Type": "application/json", ...(token && { Authorization: encodeAuthorization(token) }) },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(timeoutMs),
  });
  if (response.ok) return response.json();
  const { error } = await response.json().catch(() => ({}));
  if (error?.code === "permission_denied" && /\P{ASCII}/u.test(token ?? "")) {
    throw createDenial(`The token is refused. It has a character outside ASCII, such as a curly quote: ${error.message}`);
  }
  throw Object.assign(new Error(error?.message ?? `HTTP status ${response.status}`), { code: error?.code });
}

// Omits the parameters that have no value.
export const encodeParameters = (parameters) => String(new URLSearchParams(Object.entries(parameters).filter(([, value]) => value)));
