# A bulk cancel started a charge that followed a child of its submitter

- **Found by:** the model tester `undoing`. It was a regression of 98629d60, [the order by submitters](filter-cancel-precedes-waiting-handler.md).
- **Symptom:** One filter selected a booking, its running child, and a charge that it had submitted with the child's ordering key. The charge committed in 5 of 5 rounds.
- **Cause:** The charge was held back until the booking had ended. That also ended the child, which released the key.
- **Fix:** A submitted call is not held back if a selected child that ends with its parent has its ordering key or a slot of its method.
- **Rejected:** Holding back only the calls that their submitter awaits now. A handler that restarts after a failover has yet to repeat its wait, and 3 of 8 commands that followed one committed one fallback.
- **Cost:** If the submitter does wait for such a call, its fallback races with its own cancel, as before 98629d60.
- **Also fixed:** 98629d60 moved waiting calls ahead of handlers to which no record links them, as during the upgrade from 0579392. Piped ids committed 108 fallbacks of 120, and now none.
  The running calls move back instead, if their service has made no unlinked call. A filter delays only the running calls of a method that has waiting ones.
- **Test:** `TestCancelPlanStartsNoSubmittedSuccessor`, `TestCancelPlanKeepsHandlersBeforeUnlinkedCalls` and `testdata/bugs/cancels/bulk-cancel-starts-submitted-successor`.
- **Later:** [Holds](../bulk-cancel-holds.md) replaced this ordering rule and its unit tests. `cmd/callkernel/cancel_holds_test.go` and `cancel_fallback_test.go` test them.
