# After a fork was emptied, an intact voter reported its leader as the fork

- **Found by:** the model tester `forks`, in 2 of 8 runs of a variant of [the fork of 0579392](old-release-fork-overwrites-majority.md), and once at a2f3810d.
- **Symptom:** The operator had emptied the fork's nodes. The instance stayed down for 40 s, until its voters were restarted, and `callkernel status` advised emptying one of them. No row was lost.
- **Cause:** The voter remembered only the term in which a leader had sent conflicting entries. Its real leader can have that term too. It refused that leader's entries, and each report to it renewed the evidence of a fork.
- **Fix:** It remembers the node with the term (`isForkedLeader`). The evidence expires 10 s after the fork's last message.
- **Cost:** None.
- **Test:** `TestLeaderInTermOfForkContinuesAfterForkHasStopped` restarts both histories until their terms are equal. Without the fix, it failed with the same report. The tester's variant was not run again.
