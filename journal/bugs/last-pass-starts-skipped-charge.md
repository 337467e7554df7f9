# A bulk cancel skipped a charge for which nobody waited, and started it

- **Found by:** the model tester `undoing`. It was a regression of 98629d60, [the order by submitters](filter-cancel-precedes-waiting-handler.md).
- **Symptom:** The command printed a charge as `skipped`, and cancelled its predecessor. The charge committed.
- **Cause:** Its submitter had called `DisableCancel`, and the command treated every submitted call as awaited.
- **Fix:** The last pass cancels an unstarted call, before its predecessors, unless its submitter waits for it then. [An awaited call still starts](last-pass-starts-awaited-charge.md).
- **Cost:** Both cancels are sent only after half of `--timeout`.
- **Test:** `TestCancelPlanStartsNoSubmittedSuccessor` and `testdata/bugs/cancels/last-pass-starts-skipped-charge`.
- **Later:** [Holds](../bulk-cancel-holds.md) replaced this ordering rule and its unit tests. `cmd/callkernel/cancel_holds_test.go` and `cancel_fallback_test.go` test them.
