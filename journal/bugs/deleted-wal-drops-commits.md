# A single copy started without the commits of a deleted WAL

- **Found by:** the model tester `operator`, without a script.
- **Symptom:** After a crash and the removal of the `-wal` file, `Open` returned older rows without an error. `callkernel adopt` also dropped a last commit that parity could restore.
- **Cause:** The database file alone is a valid earlier state. `Adopt` did not try the repair.
- **Fix:** Without a WAL, `Open` compares the file with [the WAL's hard link](reader-after-crash-before-commit-fails-open.md), and fails with `corrupt` if it lacks commits.
  Renaming the link restores them. `Adopt` repairs the WAL first.
- **Cost:** After a crash, the restore of a plain copy of a running database must delete `PATH-wal-link` too, as the error says.
- **Emptied file:** A database file of 0 bytes counted as deleted, so its instance started empty. `Open` now fails with `corrupt` if the WAL or its link has a commit.
  A first start syncs the file before it writes a WAL, and the WAL of a missing file is removed before the file is created, so no crash leaves that state.
  Without such a commit, as after a clean close, an emptied file cannot be told from a new one.
- **Tests:** `TestWALThatWasDeletedAfterCrashIsReported`, `TestAdoptRepairsLastCommit` and `TestTruncatedDatabaseWithWALCommitsIsCorrupt`, all seen failing without the fix.
