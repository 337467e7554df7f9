# The backup of a slow or partitioned replica lacked confirmed commits

**Found by** a model tester (`recovery/slow-follower-backup-looks-current` and `recovery/partitioned-follower-backup-looks-current`).

**Symptom.** `backup --database` exited with 0, and the copy lacked rows that were confirmed 3 s before it began.

**Cause.** A replica marked itself as current once it had applied the commit index of the latest message that it had received, however old that was. A former leader did so without any message.

**Fix.** While a backup waits, each mark needs the replies of a majority to a query that was sent after the previous mark. See [the design](../backup-queries.md).

**Cost.** One more file lock per replica and election timeout.

**Test.** `TestBackupWaitsForReplicaThatLacksCommits`, `TestBackupWaitsForFollowerBehindSlowLink`, and invariant 9 of the simulation of groups, which backs up random replicas under all its faults.
