# A re-drive by filter repeated a failed refund that its hook had replaced

- **Found by:** the model tester `sagas`, from the code. It was the remainder of [the same bug with an expired refund](redrive-repeats-retried-refund.md).
- **Symptom:** `OnResult` answered a failed refund with a credit. `callkernel redrive FILTER` then refunded too, and exited with 0. a2f3810d fails too.
- **Cause:** A filter selected every failed call, and no record says whether a hook has replaced it or only reported it.
- **Rejected:** Skipping it only if the hook has made a call. The replacement can be a row.
- **Fix:** The CLI, the status page and `CallFilter.Redrivable` skip a failed compensation, and a call that `OnResult` made after a cancel, if it has an `OnResult` hook.
  The command prints their number and an id. A drain still fails while one is left.
- **Cost:** Such a call needs its id even if its hook only reports. The command lists the failed calls a second time to count them.
- **Limit:** The hook is recorded from format 7 on, so a call that failed earlier is still selected. So is any call that is no refund, even if its hook has made a fallback, as in 0579392.
- **Test:** `TestOnlyItsIDRedrivesRefundWithResultHook` and `testdata/bugs/redrive/filter-redrives-replaced-refund` fail without the fix.
