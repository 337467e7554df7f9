# A cancel by filter stopped the repeat of a failed refund

- **Found by:** the model tester `undoing`. It was the remainder of [the same bug with the first refund](bulk-cancel-stops-refund-of-result-hook.md).
- **Symptom:** `OnResult` refunded a cancelled booking, and the hook of that refund repeated it after a failure. `callkernel cancel FILTER` cancelled the repeat.
- **Cause:** `FollowsCancel` was never inherited, since that had hidden a polling loop from filters.
- **Fix:** The calls of `OnResult` inherit the mark if the marked call is not done. A done call ends the inheritance.
- **Cost:** A loop that follows a cancel and has only failed or expired calls needs an id. A repeat that goes through a timer is not marked.
- **Test:** `TestCancelByFilterSkipsRepeatOfFailedRefund` fails without the fix. `testdata/bugs/cancels/filter-cancels-second-refund` is the tester's case.
