# C27: One cancel's outcome replaced another's confirmation

- **Found by:** the model tester `status-page`, in a browser.
- **Symptom:** The dialog of call B said "The request is saved", although only A was cancelled.
- **Cause:** All changes wrote to one dialog, whose title named only the method.
- **Fix:** An outcome waits until the other dialog is closed, and the title has the call id.
- **Cost:** None.
- **Test:** `TestLateOutcomeDoesNotReplaceAnotherConfirmation`.
