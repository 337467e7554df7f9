# A single copy started without the commits of a deleted WAL

- **Found by:** the model tester `operator`, without a script.
- **Symptom:** After a crash and the removal of the `-wal` file, `Open` returned older rows without an error. `callkernel adopt` also dropped a last commit that parity could restore.
- **Cause:** The database file alone is a valid earlier state. `Adopt` did not try the repair.
- **Fix:** Without a WAL, `Open` compares the file with [the WAL's hard link](bug-reader-after-crash-before-commit-fails-open.md), and fails with `corrupt` if it lacks commits.
  Renaming the link restores them. `Adopt` repairs the WAL first.
- **Cost:** After a crash, the restore of a plain copy of a running database must delete `PATH-wal-link` too, as the error says.
- **Limit:** A database file of 0 bytes counts as deleted, like a missing one, so its instance starts empty unless a peer fences it. No fix was attempted.
- **Tests:** `TestWALThatWasDeletedAfterCrashIsReported` and `TestAdoptRepairsLastCommit`, both seen failing without the fix.
