# A bulk cancel starts a call that it skips

- **Found by:** the author of 98629d60, from the code.
- **Symptom:** The command prints a charge as `skipped` and exits with 1. It has cancelled the charge's predecessor, so the charge starts and commits.
  With an instance that had no leader during the command, 6 to 12 of 120 ordered calls started.
- **Cause:** The handler that waits for the charge has not ended, or cannot be read. The last pass still cancels the calls whose ordering key or slot the charge needs.
- **Why no order helps:** A cancel of the charge starts the handler's fallback. A skip of the predecessor lets that commit, and then the charge too.
- **Fix:** The command [holds all runs or cancels nothing](../bulk-cancel-holds.md).
- **Test:** `TestCancelByFilterIsRefusedWhileParentIsPastDisableCancel` and `testdata/bugs/cancels/last-pass-starts-awaited-charge`, which continues with `--force` after the refusal.
