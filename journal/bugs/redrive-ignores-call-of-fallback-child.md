# A re-drive ignored the call that a fallback child had made outside steps

- **Found by:** a model tester.
- **Symptom:** A child charged an account with `SubmitAndWait`, and failed. The parent's re-drive charged the card too.
- **Cause:** Such a call marked only the earlier decisions of its own run, and only at the end of the attempt.
- **Fix:** The run stores an unnamed step with the call's transaction, or before its submission. The marks commit then too.
- **Cost:** One more commit before the first submission outside steps of an attempt, and before the first one after each decision.
- **Test:** `TestRedriveContinuesFallbackChildThatWorkedOutsideSteps` and `TestCallOutsideStepsIsStoredBeforeCrash`.
