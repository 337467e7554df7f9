# A returned error suspended the run that tested it for `net.Error`

- **Found by:** the model tester `retries`.
- **Symptom:** A refund collected errors and classified each with `errors.As`. Its second attempt was suspended.
- **Cause:** Since 123614cd, some returned errors are replayed, and a replay cannot rebuild the match of an interface.
- **Fix:** A returned error with such a match is retried at once.
- **Cost:** That also happens [if it had a fallback](returned-handled-error-charges-twice.md), as in 0579392.
- **Test:** `TestErrorIsNotRetriedWhileLaterCauseFollowsItsFallback`, case `error that a replay cannot rebuild`.
