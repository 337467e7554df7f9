# An unrelated error retried a step whose fallback was no step

- **Found by:** the model tester `embedding`.
- **Symptom:** The card failed, `SubmitAndWait` charged the account, and the handler returned another error. The next attempt charged the card.
- **Cause:** The last failed operation was retried whatever the handler returned, since many handlers replace its error by their own.
- **Fix:** A call from `Update` or `Submit` outside a step counts as an effect. After one, only an error that wraps or quotes that of the step retries it,
  also in a re-drive. Retrying only wrapped errors was rejected, since each handler that returns a constant error would never retry.
- **Limit:** The kernel cannot see [any other fallback](outside-fallback-charges-twice.md). A run that a cancel ends does not record such work for its re-drive.
- **Cost:** A handler that makes such a call after an error, and then returns a constant error, must wrap the first one. The log names a `Do` that is not retried.
- **Test:** `TestUnrelatedErrorRetriesLastStepOnlyWithoutLaterWork` fails without the fix.
