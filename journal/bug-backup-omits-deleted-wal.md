# A backup omits the commits of a deleted WAL (open)

- **Found by:** the author of [the fix for `Open`](bug-deleted-wal-after-restart-drops-commits.md).
- **Symptom:** After a crash of a single copy and the removal of `-wal`, `callkernel backup` exited with 0, and its result lacked all 10 confirmed rows. a2f3810d fails too.
- **Cause:** The database file alone is a valid earlier state. Unlike `Open`, the backup does not compare it with `PATH-wal-link`, which still has the commits.
- **Fix:** Not attempted. The backup could make the comparison of `Open`, and refuse.
- **Test:** `testdata/bugs/remaining/backup-omits-deleted-wal`, which is expected to fail.
