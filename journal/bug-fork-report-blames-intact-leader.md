# After a fork is emptied, an intact voter reports its leader as the fork (open)

- **Found by:** the model tester `forks`, in 2 of 8 runs of a variant of [the fork of 0579392](bug-old-release-fork-overwrites-majority.md), and once at a2f3810d.
- **Symptom:** The operator had emptied the fork's nodes. The instance stayed down for 40 s, until its voters were restarted, and `callkernel status` advised emptying one of them. No row was lost.
- **Cause, from reading:** `followsForkedLeader` (`internal/replication/fork.go`) compares only the term, which the real leader can share with that of the fork.
- **Fix:** Not attempted. It should compare the peer too.
- **Test:** None. No known history shows it in every run.
