# The backup of a stale follower passed for a current one

**Found by** the model tester `remaining`. The follower had been partitioned for 12 s.

**Cause.** Nothing in the file shows whether the replica still receives commits. Its modification time is as old for an idle instance.

**Fix.** A node locks `PATH-current-lock` while its replica leads, or is a recovered voter that has a leader. `backup` refuses a replica that is neither locked nor shut down,
after 5 s, unless it has `--allow-stale`. A [later fix](paused-follower-backup-looks-current.md) covers a paused process. The file of a node that was shut down is copied as of that shutdown.

**Rejected.** Asking the leader needs a directory and a certificate. A timestamp would make every idle replica write.

**Cost.** The backup of a crashed node's replica, or of an instance without a majority, needs the flag.

**Test.** `TestReplicaIsStaleUnlessItReceivesCommits`.
