# A re-drive could not signal a deferred child

- **Found by:** the model tester `regressions`.
- **Symptom:** The signal failed with `call_finished`, and the re-drive never completed.
- **Cause:** `Child.ID` returned the cancelled call of the failed run.
- **Fix:** The signal fences the attempt, so that its step is not saved, and the next attempt repeats the child.
- **Cost:** One more attempt for each such child.
- **Test:** `TestCancelAndSignalReachRepetitionOfDeferredChild/signal`.
