# A wait reported a done call as cancelled

- **Found by:** a model tester, with `control/permit-wait-reports-done-call-as-cancelled`. The [permit after a wait](rate-limit-ignores-call-wait.md) caused it, and no release has it.
- **Symptom:** In a cancelled handler with a rate limit, a wait with `context.WithoutCancel` returned `ErrCancelled` for a charge that was done.
- **Cause:** The wait for the next permit failed with the end cause of the attempt, which replaced the result.
- **Fix:** The wait then returns the error of its own context if that has ended, so that handlers without a permit do not all continue at a shutdown. Otherwise it returns its result.
- **Test:** `TestWaitOfCancelledHandlerWithRateLimitReportsNoCancelOfItsCall`.
