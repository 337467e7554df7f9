# A log line or an audit row blocked the retry of a step

- **Found by:** the model tester `retries`.
- **Symptom:** After a transient error, a refund logged `Run.IdempotencyKey` or wrote a row, and returned a constant error. Every attempt replayed the old error.
- **Cause:** Since ebac9162, both counted as a possible fallback.
- **Fix:** Only a call counts, from `Submit` or `Update`.
- **Cost:** [Other fallbacks outside steps](outside-fallback-charges-twice.md) are unprotected, as in 0579392.
  After such a call and a constant error, a run [replays the error](redrive-keeps-unwrapped-error.md) until the handler wraps it.
- **Test:** `TestUnrelatedErrorRetriesLastStepOnlyWithoutLaterWork`.
