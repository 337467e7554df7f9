# A compensation wrote to the former owner of a shard

- **Found by:** the model tester `moves`.
- **Symptom:** After a documented shard move, a release with `WithSameInstanceAs` ended `done` on the old owner. The copied row at the new owner stayed held.
- **Cause:** The option named the earlier callee and no shard, so no ownership check applied. A drain waits for a parent that can compensate, but a move does not.
- **Fix:** The call takes the shard of the earlier call, so only the owner accepts it. It also stores the owner's name, which does not route it, but makes a drain wait for it.
- **Rejected:** Delaying the release for such parents would miss calls that are made later, and let any open order block a move.
- **Cost:** Like any call with a routing key, it waits during a move, for up to `RejectionTimeout`, and its run and hooks delay a release. A call that 0579392 has made keeps its instance.
- **Changed checks:** The simulator's workload and the audit now apply the rule for routing keys to such a call where shards can move.
- **Tests:** `TestSameInstanceAsFollowsMovedShard` and `testdata/bugs/shards/compensation-writes-to-former-owner`, both seen failing without the fix, and
  `TestDrainWaitsForDelayedCallToSameShard`.
