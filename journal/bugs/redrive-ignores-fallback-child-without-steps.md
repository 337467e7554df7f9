# A re-drive ignored a fallback child without steps

- **Found by:** a model tester.
- **Symptom:** A child made one request outside steps, and expired. The re-drive paid by card and by transfer.
- **Cause:** A run without steps reported that it had no effect.
- **Fix:** A long handler without steps counts as one `Do`. Only its own permanent error disproves the effect; that of its `CommitFunc` does not. A handler of `callkernelpg` is exempt, since its failed runs commit nothing.
- **Test:** `TestInterruptedStepKeepsOnePath` in `internal/testing/paths`, and `TestRedriveContinuesFallbackChildThatWorkedOutsideSteps`.
