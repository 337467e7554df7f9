# A handled error that the handler returns is retried after its fallback (open)

- **Found by:** a maintainer, while fixing the finds of the model tester `retries`.
- **Symptom:** The card fails, a child charges the account, and the handler returns the first error: alone, as `"%w: %w"`, or joined with an error of no step.
  The next attempt charges the card. An error that `errors.As` matched in a way that no replay can rebuild is retried even beside that of a later step.
- **Cause:** The steps and the returned error equal those of a handler that sends an alert and needs the retry.
- **Failed attempt:** 123614cd kept the error beside any error of no step. That [blocked refunds](bug-sentinel-error-blocks-refund.md) and is undone.
  The rule of 0579392 holds: a returned error is retried.
