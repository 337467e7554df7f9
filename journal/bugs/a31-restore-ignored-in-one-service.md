# A31: a restore left no rows while `status` exited with 0

**Found by** the model tester `operator`, once. It repeats with one service whose nodes all restart on empty disks before the restore.

**Cause.** Without another service, that is a first start. The new group then overwrote the backup without a word.

**Fix.** The new instance may have confirmed commits, so it still wins. The backup is kept as `.unused`, and its node reports a problem with the steps that use it.
The CLI also reads a recovery report of any size. On real processes, one of 172 MB listed all 1,400,000 lost effects, after about 2 minutes.

The backup of a stale follower has [its own fix](stale-follower-backup-looks-current.md).

**Cost.** `status` fails until the node with the unused backup restarts.

**Tests.** `TestBackupThatRunningInstanceDisplacesIsKeptAndReported`, and `TestRecoveryReportMayExceedResponseLimit`, which was seen failing with the limit.
