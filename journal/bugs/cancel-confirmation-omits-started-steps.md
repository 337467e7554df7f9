# The confirmation of a cancel omitted work that would stand

- **Found by:** a model tester.
- **Symptom:** It named neither the steps of an open child nor a `Do` in its backoff, and said nothing if the callee was down. The result did not say what `OnAbort` had done.
- **Cause:** The advice read only the saved steps of the call itself, and no record had the hook's outcome.
- **Fix:** The advice covers started steps and open descendants, and says when they are unknown. A run stores whether `OnAbort` has undone it, from format 9 on.
- **Test:** `TestCancelConfirmationNamesOutsideWork` and `TestPageSaysWhatAbortHookHasDone`.
