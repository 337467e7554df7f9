# A step was retried although its fallback had charged, if the handler wrapped its error

- **Found by:** the model tester `replays`, who also read that a timed-out wait for a fallback child has the same result.
- **Symptom:** The card failed, the account was charged, and a later step failed. The handler returned both errors, and its next attempt charged the card.
- **Cause:** Each error that the handler's error wrapped was retried at once.
- **Failed attempt:** Keeping every error that an effect follows [lost a refund](returned-error-is-never-retried.md), since no record tells a fallback from an alert.
- **Fix:** The handler tells them apart by itself. An error stays saved while an effect separates it from a later cause of the returned error, which
  is a later failed operation. Once that cause has gone, a handler with a fallback succeeds. Any other returns the first error
  alone, which retries it. A re-drive does so in a new attempt, so a handler that collects errors still needs only one.
- **Limit:** A handler that returns a handled error without a later cause does exactly what one with an alert does, and gets the retry that it asks for.
  That [remains open](returned-handled-error-charges-twice.md), and includes an added error of no step.
- **Cost:** A handler that collects errors between effects retries them latest first, one attempt each, or after 13 attempts if a later one persists.
  The log says so, and `DeclareAddedStep` exempts a step.
- **Test:** `TestErrorIsNotRetriedWhileLaterCauseFollowsItsFallback` and `TestMinimalProgramsKeepOnePath/handled_error_joined` fail without the fix.
  `TestOneRedriveRepeatsAllCollectedFailures` guards the collecting handler. The property test generates both kinds.
