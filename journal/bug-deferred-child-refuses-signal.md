# A re-drive could not signal a deferred child

- **Found by:** the model tester `regressions`.
- **Symptom:** The signal failed with `call_finished`, and the re-drive never completed.
- **Cause:** `Child.ID` returned the cancelled call of the failed run.
- **Fix:** `Child.ID` fences the attempt, so that the step with the signal is not saved, and the next attempt repeats the child.
- **Cost:** That of [the cancel](bug-deferred-child-ignores-cancel.md).
- **Test:** `TestCancelAndSignalReachRepetitionOfDeferredChild/signal`.
