// A client of the test's service. api.d.ts is generated from its OpenAPI document. Arguments: the service's URL, and a token.
import createClient from "openapi-fetch";
import type { paths } from "./api.js";

declare const process: { argv: string[] };
const [baseUrl, token] = process.argv.slice(2);
const client = createClient<paths>({ baseUrl, headers: { Authorization: `Bearer ${token}` } });

// Repeats a request that a failover or a busy node has refused.
async function sendRequest<T>(send: () => Promise<{ data?: T; error?: unknown; response: Response }>): Promise<T> {
  for (;;) {
    const { data, error, response } = await send();
    if (response.ok) return data as T;
    if (response.status !== 429 && response.status !== 503) throw new Error(JSON.stringify(error));
  }
}

async function waitForCall(id: string) {
  for (;;) {
    const call = await sendRequest(() => client.GET("/calls/{id}", { params: { path: { id }, query: { wait: "10s" } } }));
    if (call.state === "done" || call.state === "failed" || call.state === "cancelled") return call;
  }
}

const submitBooking = (key: string, truck: string) =>
  sendRequest(() => client.POST("/calls/booking.book", { params: { header: { "Idempotency-Key": key } }, body: { truck } }));
const submitReview = (key: string) =>
  sendRequest(() => client.POST("/calls/booking.review", { params: { header: { "Idempotency-Key": key } }, body: { truck: "t1" } }));

const booking = await waitForCall((await submitBooking("first", "t1")).id);
if (booking.method !== "booking.book") throw new Error(`the method is ${booking.method}`);
const bookingCount: number | undefined = booking.response;
console.log("booking", booking.state, bookingCount, (await submitBooking("first", "t1")).id === booking.id);
console.log("failure", (await waitForCall((await submitBooking("second", "missing")).id)).error?.code);

const { id: approvedID } = await submitReview("approved");
await sendRequest(() =>
  client.POST("/calls/{id}/signals/approval", { params: { path: { id: approvedID }, header: { "Idempotency-Key": "approval" } }, body: "yes" }),
);
console.log("signal", (await waitForCall(approvedID)).response);

const { id: cancelledID } = await submitReview("cancelled");
await sendRequest(() => client.POST("/calls/{id}/cancel", { params: { path: { id: cancelledID } } }));
console.log("cancel", (await waitForCall(cancelledID)).state);

const rowCount: number = await sendRequest(() => client.POST("/queries/booking.count", { params: { query: { timeout: "5m" } }, body: { truck: "t1" } }));
console.log("query", rowCount);

const { error } = await client.POST("/calls/booking.book", {
  params: { header: { "Idempotency-Key": "invalid" } },
  // @ts-expect-error The truck is a string.
  body: { truck: 7 },
});
console.log("refusal", error?.error.code);
