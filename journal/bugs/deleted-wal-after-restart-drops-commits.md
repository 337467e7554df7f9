# A deleted WAL was not reported after a clean restart

- **Found by:** the model tester `files`.
- **Symptom:** After a clean restart, a crash and the removal of `-wal`, a single copy started without 10 confirmed rows.
- **Cause:** The file kept its seal until the next checkpoint. `Open` takes a sealed file for a restored copy, and ignores the WAL's link.
- **Failed attempt:** Clearing the seal in `Open` detached the saved checksums from the file. It also missed a seal that the first checkpoint copies from the WAL.
- **Rejected:** Applying the link to a sealed file would refuse the restore of a copy from the last shutdown.
- **Fix:** The first commit after the `Open` of a sealed file is followed by a checkpoint, before it is confirmed.
- **Cost:** One checkpoint per start.
- **Later fixes:** [A reader that blocks this checkpoint](reader-at-restart-hides-deleted-wal.md), and [`callkernel backup`](backup-omits-deleted-wal.md).
- **Tests:** `TestWALThatWasDeletedAfterRestartAndCrashIsReported` and `testdata/bugs/storage/deleted-wal-after-restart-drops-commits`, both seen failing without the fix.
