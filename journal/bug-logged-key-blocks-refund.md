# A log line or an audit row blocked the retry of a step

- **Found by:** the model tester `retries`.
- **Symptom:** After a transient error, a refund logged `Run.IdempotencyKey` or wrote a row, and returned a constant error. Every attempt replayed the old error.
- **Cause:** Since ebac9162, both counted as a possible fallback.
- **Fix:** Only a call counts, from `Submit` or `Update`. It can be an alert too, so it stops counting after 12 failed attempts without a new step.
- **Cost:** [Other fallbacks outside steps](bug-outside-fallback-charges-twice.md) and [stalled runs](bug-stalled-run-retries-replaced-step.md) are unprotected, as in 0579392.
  A run that fails before that count, after such a call and a constant error, also replays the error in its re-drives until the handler wraps it.
- **Test:** `TestUnrelatedErrorRetriesLastStepOnlyWithoutLaterWork`.
