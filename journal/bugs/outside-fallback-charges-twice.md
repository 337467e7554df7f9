# A step is retried after a fallback that the run cannot see

- **Found by:** a maintainer, while fixing the finds of the model tester `retries`.
- **Symptom:** The last step fails, the handler pays outside a step, by a row or an outside request, and returns another error. The next attempt retries the step.
- **Cause:** These handlers make the same requests to the kernel for as long as the outage lasts, so no number of replays tells them apart:

  ```go
  // Needs the retry (logged-key-blocks-refund).   // Must not get it.
  if err := card(); err != nil {                   if err := card(); err != nil {
      log.Print(run.IdempotencyKey(), err)             provider.ChargeAccount(run.IdempotencyKey())
                                                       if !outage() { return nil }
      return errIncomplete                             return errIncomplete
  }                                                }
  ```
- **Failed attempt:** ebac9162 counted each `Update` and `Run.IdempotencyKey` as a fallback. That [blocked refunds](logged-key-blocks-refund.md) and is undone.
- **Earlier decision:** The safe side retries only an error that the handler wraps. The documents of 0579392 would allow that, but its executable retries the left handler,
  and replacing an error by a constant, a code or `%v` is plain use. Each such handler would replay one transient error for good, also in a refund.
- **Fix:** The rule of [final errors](../final-step-errors.md). No attempt retries an error that the handler got. A re-drive still can, which is a [limit](../../docs/guarantees.md#the-limits-of-replay).
