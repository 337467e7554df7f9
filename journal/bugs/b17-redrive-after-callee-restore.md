# A re-drive took stale steps from a backup

- **Found by:** the model tester `operator`.
- **Symptom:** The restored callee had the steps of the first failure only, and repeated a child of the lost re-drive.
- **Cause:** The failed run was found by its origin alone.
- **Fix:** A recovered instance takes a failed run over only if its present incarnation stored it, or if it is the run of the very call that is
  re-driven, whose id the call now carries.
- **Cost:** Wire version 5 and format 7. Without them, a recovered instance refuses each unforced re-drive of a long handler.
- **Test:** `TestRedriveRefusesStepsOfEarlierRunFromBackup`.
