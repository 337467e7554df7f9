# The backup of a paused follower looked current

- **Found by:** reading the limits of [an earlier fix](stale-follower-backup-looks-current.md). Two model testers reproduced it.
- **Symptom:** `callkernel backup` of a follower whose process was paused exited with 0, and omitted confirmed commits.
- **Cause:** A paused process kept the lock that marked its replica as current. So did a follower that another backup kept from applying.
- **Fix:** Once per election timeout the node locks or unlocks `PATH-current-lock`, provided that it has a leader and has applied every commit that it knew of
  at the previous change. `backup` waits for two changes. The first follows its start, and the second confirms the commits known at the first.
- **Rejected:** A counter in the file would make idle replicas write, and would fail on a full disk.
- **Cost:** The backup of a running replica starts 1 to 2 s later, and a refusal takes 10 s instead of 5. Each replica makes one or two system calls per second.
- **Limit:** A follower that is cut off or resumed during those two seconds can still lack commits that it has not heard of.
- **Tests:** `TestReplicaIsStaleUnlessItReceivesCommits`, `testdata/bugs/recovery/backup-of-paused-follower-is-stale`, and
  `testdata/bugs/recovery/paused-follower-backup-looks-current`, which was seen failing without the fix.
