// The token is sent as a header and never as a cookie, so another site's request cannot carry it.
const tokenKey = "callkernel-token";
const requestTimeoutMs = 30_000;

export function saveToken(token) {
  sessionStorage.setItem(tokenKey, token);
}

// Sends a GET, or a POST if body is given. A rejection has the API's error code as its "code".
export async function sendRequest(path, parameters = {}, body = undefined) {
  const token = sessionStorage.getItem(tokenKey);
  const response = await fetch(`api/v1/${path}?${new URLSearchParams(parameters)}`, {
    method: body ? "POST" : "GET",
    headers: { "Content-Type": "application/json", ...(token && { Authorization: `Bearer ${token}` }) },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  if (response.ok) return response.json();
  const { error } = await response.json().catch(() => ({}));
  throw Object.assign(new Error(error?.message ?? `HTTP status ${response.status}`), { code: error?.code });
}
