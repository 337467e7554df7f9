# `recover --database` retired a majority that was silent

**Found by** the model tester `restores`. The other two nodes were cut off or stopped, and the report listed their effects as lost.

**Cause.** The command continued after its timeout.

**Fix.** It names the silent nodes and refuses without `--force`, unless a node reports the group as fenced. A file that was last used as a single copy is exempt, so that a repetition needs no `--force`, which would declare another loss.

**Cost.** A service that has lost every disk needs `--force`.

**Test.** `TestOfflineRecoveryOfBackupNeedsForceWhileNodesAreUnresponsive`.
