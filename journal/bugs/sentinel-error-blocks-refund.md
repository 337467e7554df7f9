# A sentinel beside the error of a step blocked its retry

- **Found by:** the model tester `retries`.
- **Symptom:** A refund returned `errors.Join(ErrIncomplete, err)` after a later step. Every attempt replayed the old error.
- **Cause:** Since 123614cd, an error of no step counted as a later cause. A sentinel never goes away.
- **Fix:** That rule is removed, so only the error of a later step defers a retry.
- **Cost:** [A handled error that is joined with a plain one](returned-handled-error-charges-twice.md) is retried again.
- **Test:** `TestErrorIsNotRetriedWhileLaterCauseFollowsItsFallback`, case `error of no step`.
