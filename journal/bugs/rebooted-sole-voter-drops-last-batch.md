# After a reboot, a sole voter dropped a damaged last batch

**Found by** reading. The model tester `remaining` reproduced it: the last confirmed commit was missing, and nothing reported that.

**Cause.** Without the restart proof, the batch looks like a torn write.

**Fix.** While a node is the only voter of a group, each batch's write ends with the parity record of [A23](a23-damaged-wal-commit-is-dropped.md), which has the same limit.

**Cost.** 8 KiB more in each write of such a node's log.

**Test.** `TestSoleVoterRepairsLastBatchWithoutRestartProof`.
