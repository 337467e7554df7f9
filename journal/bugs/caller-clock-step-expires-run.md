# A step of the caller's clock expired a restarted callee's run

- **Found by:** the model tester `interfaces`, in the fix of `callee-clock-expires-run-early`.
- **Symptom:** A call of 120 s was cancelled after 0.4 s.
- **Cause:** The reading of the caller's clock also shortened the stored expiry.
- **Fix:** It only extends it.
- **Cost:** None.
- **Test:** `TestStepOfCallersClockExpiresNoRunOfARestartedCallee`.
