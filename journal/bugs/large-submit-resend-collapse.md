# Large forwarded requests were resent without limit, and none succeeded

- **Found by:** a model tester.
- **Symptom:** On a link that needed 2 s for the open requests, 0 of 120 submits of 512 KiB succeeded, and the memory kept growing.
- **Cause:** A probe overtook its large request in the send queue, so the receiver did not know the request, and it was queued again. The frames of requests
  that had timed out stayed in that queue.
- **Fix:** No probe is sent, and none answered, while it could overtake the request or its response. A request of 4 KiB or more waits in order until the queue
  has at most 4 MiB, as responses do, and is dropped with its context. Queries use the same code.
- **Cost and limits:** A large frame that is really lost is repeated only once the queue is empty.
- **Tests:** The three tests in `internal/node/forwarding/request_pacing_test.go`, and `testdata/bugs/calls/large-submit-resend-collapse`.
