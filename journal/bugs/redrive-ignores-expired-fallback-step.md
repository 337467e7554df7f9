# A re-drive ignored a fallback child that expired in its Do

- **Found by:** a model tester.
- **Symptom:** The card failed, and a child's transfer was executed after its timeout. The re-drive charged the card too.
- **Cause:** Only a saved result counted as an effect, so the child reported that it had none.
- **Fix:** [A started step is stored](../started-steps.md) before its function runs, and counts for the child's status.
- **Cost:** After a compensated step, the re-drive needs the child's `OnAbort`, or `--force`.
- **Test:** `TestInterruptedStepKeepsOnePath` in `internal/testing/paths`, and `TestRedriveRepeatsExpiredChildOnceItsAbortHookHasCommitted`.
