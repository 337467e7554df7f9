# A re-drive fails again on an error that a call outside steps followed

- **Found by:** a maintainer, while fixing the finds of the model tester `retries`.
- **Symptom:** A step fails, the handler alerts with `Submit`, and returns a constant error. Each attempt and each re-drive replays the error.
- **Cause:** A deliberate choice. The records equal those of a handler whose `Submit` [charges the account](unrelated-error-retries-replaced-step.md), and whose later check still fails.
  The documents of 0579392 ask a handler to wrap an error that lasting work has followed.
- **Failed attempt:** 644e8504 retried the step after 12 failed attempts, which [charged twice](stalled-run-retries-replaced-step.md).
- **Fix:** The rule of [unlimited retries](../unlimited-retries.md). The step is retried until the outage ends, so the run needs no re-drive.
