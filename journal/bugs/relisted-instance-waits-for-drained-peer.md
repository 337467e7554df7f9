# A relisted instance waits for a peer that was drained after it (fixed)

- **Found by:** the model tester `tools`, who also saw it in 0579392.
- **Symptom:** A was drained and removed, then B, and A was listed again. A served none of its shards, and `status` named B and `retire`.
  The tester measured the same after the restore of a backup that preceded B's drain.
- **Cause:** A claim waits for every met instance that the claimant's own channel does not show as drained. A was not running during B's drain.
- **Fix:** Not attempted. A `ShardReport` could list the drained instances, but by analysis that alone allows two owners: A skips B on a peer's report, B then undoes its drain with a
  directory without A, and skips A because its own channel shows A as drained. Today A's query corrects that channel. A fix must order the evidence of both drains.
- **Workaround:** Use a new name for A, or retire B. With replicas, that fences B's retained database, so B's name cannot return with it.
- **Test:** `testdata/bugs/shards/relisted-instance-waits-for-drained-peer`.

**Since then.** [A drained name is final](../fixed-shards.md). The script now requires the refusal of that directory, and checks every row.
