# A cancel by ids started the calls that it was about to cancel

- **Found by:** the model tester `last`. It was a regression of e787fe54.
- **Symptom:** With a method at its concurrency limit, `callkernel cancel $(callkernel calls list --ids)` let 27 to 32 of 40 waiting calls take effect.
- **Cause:** The ids kept their order, oldest first, so the running calls ended first, and the waiting ones took their slots.
- **Fix:** Among consecutive ids of one method, the unbound calls go first, then the other calls that do not run, and then the running ones in their order.
- **Cost:** A call that does not run yet is cancelled before a listed handler of the same method that waits for it without being its parent. That handler can take a fallback, so it needs an earlier command.
- **Later:** [That cost](cancel-by-ids-precedes-handler-of-same-method.md) and [ids of alternating methods](cancel-by-ids-of-two-methods-starts-calls.md) have fixes of their own.
- **Test:** `TestCancelPlanCancelsWaitingCallsOfMethodFirst` fails without the fix. `testdata/bugs/cancels/cancel-by-ids-starts-waiting-calls` is the tester's case.
- **Later:** [Holds](../bulk-cancel-holds.md) replaced this ordering rule and its unit tests. `cmd/callkernel/cancel_holds_test.go` and `cancel_fallback_test.go` test them.
