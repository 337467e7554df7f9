# VACUUM after a crash stopped the only replica, without a remedy in the error

- **Found by:** the model tester `files`. 0579392 starts on such a file.
- **Symptom:** The only replica of an instance failed with `corrupt`, although its file had every row.
- **Cause:** `PATH-closed` gives the vacuumed file the label of the last clean close, and the log has continued from there.
- **Rejected:** Removing `PATH-closed` at each start would make the file start a new group. After a crash, the log can have confirmed commits that the file lacks.
- **Fix:** The refusal stays, and now names `callkernel adopt`.
- **Cost:** The instance waits for the operator.
- **Test:** `testdata/bugs/storage/vacuum-after-crash-stops-only-replica`, which follows that advice.
