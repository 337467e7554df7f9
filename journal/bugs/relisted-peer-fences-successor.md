# A peer that had missed a drain fenced the successor

- **Found by:** the model tester `tools`. 0579392 has it too.
- **Symptom:** An instance was drained, removed, and listed again with a new database. A peer that had been removed before it and was then listed again, or that was restored from an older backup, fenced that intact database.
- **Cause:** Only the peers' channels recorded the drain. The successor stored nothing, so it took the stale peer's Hello for proof of lost commits.
- **Rejected:** Storing the drained incarnation among the predecessors. Those also mark a database as recovered, for re-drives and reports. A peer that had seen the old database return and commit would no longer fence the empty one.
- **Fix:** A new database stores each incarnation that a confirming peer reports as drained and removed, with the last commit that the peer has seen. It accepts a peer that has seen no later commit of that
  incarnation, and presents it to that peer alone as a predecessor. That peer's bound calls to it end in doubt.
- **Remains:** The fence still applies if no peer that reported the removal answered the new database first, or if that started in format 6. `callkernel recover` lifts it, and no row is lost.
- **Cost:** An optional field of format 7.
- **Test:** `TestPeerThatMissedTheDrainAcceptsTheSuccessor`, seen failing without the stored field, and `TestFindFenceReason`. The scripts are `testdata/bugs/shards/relisted-peer-fences-successor` and `restored-peer-fences-successor`.
