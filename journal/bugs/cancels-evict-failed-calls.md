# Cancels of one failed call deleted the others

- **Found by:** the model tester `clients`.
- **Symptom:** After 100 cancels of a failed call of 3 MB, 20 others could not be re-driven.
- **Cause:** Each save of a failed call added its whole size to the failure log.
- **Fix:** A call that has an entry keeps it.
- **Cost:** One lookup per save of such a call. A later save no longer renews `FailureRetention`.
- **Test:** `TestRepeatedCancelsDoNotExhaustFailureRetentionBytes`.
