# An alert suspended the re-drive of a method with `OnAbort`

- **Found by:** the model tester `retries`.
- **Symptom:** The re-drive alerted again, charged, and was suspended.
- **Cause:** Since 123614cd it replayed the old error, and repeated the `Do` of the alert. That got `MustReplay`, although the successful attempt cannot reach it.
- **Fix:** A repeated step that was on the error path of the failed run gets no `MustReplay`. Most such re-drives [no longer replay the error](redrive-repeats-cleanup-then-succeeds.md).
- **Test:** `TestRedriveAfterOnAbortEndsDespiteErrorPath`, case `collected errors`.
