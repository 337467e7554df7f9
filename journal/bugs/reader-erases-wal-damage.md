# A reader erased the evidence of a damaged WAL

- **Found by:** the model tester `operator`.
- **Symptom:** After a crash and a flipped bit in the WAL, a `SELECT` by `sqlite3` made a single copy start without 40 confirmed rows.
- **Cause:** The reader checkpointed the frames before the damage, and deleted the WAL.
- **Fix:** Without a WAL, `Open` checks [its hard link](reader-after-crash-before-commit-fails-open.md), and fails with `corrupt`. Parity is not applied there, since the file may have been
  written meanwhile. It only detects damage to the last commit, which matters if a power loss has also removed the marker after that.
- **Cost:** After a power loss and a reader, `Open` also refuses a torn, unconfirmed commit that parity could complete. `callkernel adopt` ends that.
- **Tests:** `TestReaderDoesNotHideWALDamage` and `TestReaderDoesNotHideDamageToLastCommitWithoutSyncMarker`, both seen failing without the fix, and `testdata/bugs/storage/reader-erases-wal-damage`.
