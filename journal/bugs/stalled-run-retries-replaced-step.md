# A run that kept failing retried a step that a call outside steps had replaced

- **Found by:** a maintainer, while fixing the finds of the model tester `retries`.
- **Symptom:** The card failed, `SubmitAndWait` charged the account, and the handler failed 13 times with another error. The next attempt charged the card.
- **Cause:** After 12 failures the kernel assumed that the call was an alert, since a compensation would otherwise fail for ever without a visible cause.
- **Failed attempt:** 123614cd and ebac9162 kept the error without a limit, also after a row or a log line, and nothing named the cause.
- **Fix:** The count no longer retries an error that the handler does not return, which 0579392 never promised. A run with a retry limit fails at that limit.
  Any other is suspended after 12 failures, with the step and the way forward as its reason. It continues once the handler succeeds or wraps the error.
- **Cost:** A refund that alerts with `Submit` and returns a constant error waits for a deploy. The backoff of a suspension grows to 10 minutes.
- **Limit:** The count still retries each error that the handler [does return](returned-handled-error-charges-twice.md).
- **Test:** `TestStalledRunWithoutRetryLimitIsSuspendedUntilItWrapsTheError` and `TestUnrelatedErrorRetriesLastStepOnlyWithoutLaterWork/call_in_a_stalled_run` fail without the fix.
