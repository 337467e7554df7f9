# A re-drive dropped a consumed signal

- **Found by:** the model tester `replays`.
- **Symptom:** The re-drive charged the card that a signal had replaced.
- **Cause:** A consumed signal kept only the choices of earlier `Select` steps.
- **Fix:** It counts as an effect, for re-drives and for ordinary retries.
- **Cost:** A handler that gives up after a signal must wrap the earlier error to have it retried.
- **Test:** `TestMinimalProgramsKeepOnePath/signal_after_an_error`, `TestRetryKeepsEarlierErrorThatSignalFollowed`.
