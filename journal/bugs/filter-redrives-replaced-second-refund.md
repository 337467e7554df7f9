# A re-drive by filter repeated a second refund that its hook had replaced

- **Found by:** the model tester `undoing`. It was the remainder of [the same bug with the first refund](filter-redrives-replaced-refund.md).
- **Symptom:** A hook repeated a failed refund once, and then credited the account. `callkernel redrive FILTER` refunded too.
- **Cause and fix:** The repeat lacked `FollowsCancel`, which it [now inherits](filter-cancels-second-refund.md).
- **Test:** `testdata/bugs/redrive/filter-redrives-replaced-second-refund`, and `TestCancelByFilterSkipsRepeatOfFailedRefund` for the mark.
