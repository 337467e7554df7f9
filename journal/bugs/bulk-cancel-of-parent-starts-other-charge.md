# A bulk cancel of a parent started the charge that followed it

- **Found by:** the model tester `undoing`. It was a regression of 98629d60, [the order by submitters](filter-cancel-precedes-waiting-handler.md).
- **Symptom:** A charge was held back for its submitter, while its predecessor, which had a selected child, was cancelled. The charge committed in 5 of 5 rounds.
- **Cause:** To avoid a deadlock, `listReadyCalls` never held back an ancestor for its successors.
- **Fix:** Only the ancestor of a call that has yet to start is exempt. A submitted call behind such an ancestor goes first, unless its submitter waits for it.
- **Test:** `TestCancelPlanStartsNoSubmittedSuccessor` and `testdata/bugs/cancels/bulk-cancel-of-parent-starts-other-charge`.
- **Later:** [Holds](../bulk-cancel-holds.md) replaced this ordering rule and its unit tests. `cmd/callkernel/cancel_holds_test.go` and `cancel_fallback_test.go` test them.
