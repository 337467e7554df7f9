# A9: an interrupted `recover` could not be repeated

**Found by** the model tester `operator`. After SIGINT or a kill, the instance started half recovered. 30,000 lost effects were never reported, and `resolve` repeated charges.

**Cause.** The commit of the new incarnation cleared the fence before the peers were read, and `recover` refused a running instance.

**Fix.** That commit replaces the fence with one that says that the recovery is unfinished. The next recovery continues with the same incarnation, and only its last commit clears the fence.
The report can still be lost after that commit, so `recover` also stops a running instance that has been recovered, and reads its peers again. The command follows a change of leader.

**Cost.** One more commit. No format changes: 0579392 takes the mark for an ordinary fence.

**Tests.** `TestInterruptedRecoveryKeepsInstanceFenced`, and the end of `TestBackupContinuesKnownGroupWithoutData`. The script also passes with `FAULT=node`.
