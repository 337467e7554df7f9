# A cancel by ids started the fallback of a handler whose id came first

- **Found by:** the model tester `windows`. It was a regression of c301b379, the fix of [calls that took freed slots](cancel-by-ids-starts-waiting-calls.md).
- **Symptom:** 20 of 20 handlers that waited for an unstarted call of their own method committed their fallback.
- **Cause:** `listMethodBatches` moved every unbound call ahead of the running ones, and no record linked such a call to its waiter.
- **Fix:** The call [waits for its submitter](filter-cancel-precedes-waiting-handler.md). A delayed call also keeps its index, since it takes no slot, which needs no link.
- **Cost:** The command lists the running handlers of such a method, to learn whether they wait for the call or only hold the slot that it needs.
- **Test:** `TestCancelPlanDelaysOnlyAwaitedCallOfSameMethod` and `testdata/bugs/cancels/cancel-by-ids-precedes-handler-of-same-method` fail without the fix.
- **Later:** [Holds](../bulk-cancel-holds.md) replaced this ordering rule and its unit tests. `cmd/callkernel/cancel_holds_test.go` and `cancel_fallback_test.go` test them.
