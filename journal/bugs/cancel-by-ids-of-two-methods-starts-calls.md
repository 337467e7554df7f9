# A cancel by ids of alternating methods started waiting calls

- **Found by:** the model tester `windows`. a2f3810d has it too.
- **Symptom:** All 40 selected calls that waited for a concurrency slot took effect. The reported outcomes were true.
- **Cause:** `listBatches` reordered only consecutive ids of one method.
- **Fix:** Each call that may take a slot moves ahead of the first running call of its method, unless it [waits for its submitter](filter-cancel-precedes-waiting-handler.md).
  A filter now also sends the cancels of all waiting calls before those of the running ones.
- **Cost:** Such a call can overtake the id of a handler that waits for it without having made it.
- **Test:** `TestCancelPlanCancelsWaitingCallsFirstAmongAlternatingMethods` and `testdata/bugs/cancels/cancel-by-ids-of-two-methods-starts-calls` fail without the fix.
- **Later:** [Holds](../bulk-cancel-holds.md) replaced this ordering rule and its unit tests. `cmd/callkernel/cancel_holds_test.go` and `cancel_fallback_test.go` test them.
