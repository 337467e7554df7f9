# A re-drive took an expired compensation for done

- **Found by:** the model tester `regressions`, by reading.
- **Symptom:** A refund that `OnAbort` had submitted to another instance failed and was evicted there, and the re-drive charged again. By reading, a re-drive
  waited for ever if no instance of the service knew the refund.
- **Cause:** The lookup treated `expired` as done, and any other error as pending.
- **Fix:** Both refuse the re-drive. A done compensation that `OnAbort` of a failed run has submitted is kept for `FailureRetention`, so that it is still found.
- **Cost:** Those calls count towards `FailureRetentionBytes`. A refund that was submitted through another service's `Node` cannot be checked, so its re-drive needs `Force`.
- **Test:** `TestRedriveIsRefusedIfFailedCompensationOfAnotherInstanceHasExpired` fails without the fix. The unknown refund has no test.
