# A handled error that the handler returns is retried after its fallback

- **Found by:** a maintainer, while fixing the finds of the model tester `retries`.
- **Symptom:** The card fails, a child charges the account, and the handler returns the first error: alone, as `"%w: %w"`, or joined with an error of no step.
  The next attempt charges the card. Beside the error of a later step, it is retried after 13 failed attempts, or at once if no replay can rebuild its `errors.As`.
- **Cause:** These handlers save the same steps and return the same error for as long as the outage lasts:

  ```go
  // Needs the retry, which 0579392 promises.       // Must not get it.
  err := authorize()                                err := authorize()
  if err == nil { return child("card") }            if err == nil { return child("card") }
  child("other") // an alert                        child("other") // charges the account
                                                    if !outage() { return nil }
  return fmt.Errorf("%w: %w", errIncomplete, err)   return fmt.Errorf("%w: %w", errIncomplete, err)
  ```

  A kernel that retries the left one after N attempts charges the right one twice if its outage lasts N attempts. One that never retries, or suspends
  the run at the new step `card`, stops each handler with an alert or a cleanup step. Replaying the error once more would only pass the script, whose outage lasts one attempt.
  With a later error, the left handler is that of `TestStalledRunRetriesAllCollectedErrors`, whose last step fails until the first one succeeds.
- **Failed attempt:** 123614cd kept the error beside any error of no step. That [blocked refunds](sentinel-error-blocks-refund.md) and is undone.
- **Earlier decision:** The safe side breaks a documented program, so the rule of 0579392 holds: a returned error is retried.
- **Fix:** The rule of [final errors](../final-step-errors.md). The card's error is either retried without reaching the handler, or final. The script checks both, and the property test generates this input again.
