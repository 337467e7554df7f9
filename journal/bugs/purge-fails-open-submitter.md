# A purge failed the open run that had submitted the call

- **Found by:** a model tester, with `control/purge-fails-open-submitter`.
- **Symptom:** A handler had charged with a labelled `SubmitAndWait`, and waited for a signal. After a purge of that label, each replay got `ErrExpired`, and the charged booking failed.
- **Cause:** A call counted as open through its parent, but not through its submitter.
- **Fix:** An instance reports such a call as open, with its submitter, unless the request proves that this has finished. The command looks the submitter and its re-drives up at their caller, and then purges the call.
- **Not changed:** A failed submitter does not protect the call, as a failed parent does not protect its child. Its re-drive then fails without repeating the call.
- **Cost:** One lookup for each such submitter. A program that calls `Kernel.Purge` for a submitted call without its submitter has to pass `SubmittedCallIDs`.
- **Test:** `TestPurgeSparesCallUntilItsSubmitterHasFinished`.
