# A backup omitted the commits of a deleted WAL

- **Found by:** the author of [the fix for `Open`](deleted-wal-after-restart-drops-commits.md).
- **Symptom:** After a crash of a single copy and the removal of `-wal`, `callkernel backup` exited with 0, and its result lacked all 10 confirmed rows. a2f3810d fails too.
- **Cause:** The database file alone is a valid earlier state. Unlike `Open`, the backup did not compare it with `PATH-wal-link`, which still has the commits.
- **Fix:** The backup makes the comparison of `Open`, without its writes, and fails with the same `corrupt` error. It reads the WAL's size afterwards,
  since a running instance can commit to an empty WAL meanwhile.
- **Cost:** One more read of the link and of its pages, only if the WAL is empty and the file is not sealed.
- **Tests:** `TestBackupReportsWALThatWasDeletedAfterCrash`, seen failing without the fix, and `testdata/bugs/recovery/backup-omits-deleted-wal`.
