# The timeout of a fallback retried the step that it replaced

- **Found by:** the model tester `retries`.
- **Symptom:** The card timed out, and so did the wait for the charge of the account. The next attempt charged the card too.
- **Cause:** Both errors had the text `context deadline exceeded`, so the handler seemed to quote the step's error.
- **Fix:** The text of a standard sentinel that the handler's error wraps is no quotation.
- **Limit:** Other equal texts, or a second timeout that is formatted with `%v`, still count as one.
- **Test:** `TestUnrelatedErrorRetriesLastStepOnlyWithoutLaterWork`, case `another timeout`.
