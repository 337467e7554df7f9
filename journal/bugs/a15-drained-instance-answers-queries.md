# A15: a drained instance answered queries with stale rows

**Found by** the model tester `membership`.

**Symptom.** The new owner confirmed charges. A caller with the old directory then asked the drained instance, which said that none existed.

**Cause.** A query compared only the node's directory, and not the stored shards.

**Fix.** A query reads `Shards.Owned` in its own snapshot, and is repeated unless that has its shard. It also starts the claim of an instance that has had no keyed call,
since another instance could otherwise take the shards unnoticed.

**Cost.** Three small reads for each query to a service without `instances`. The first query to an instance that claims late waits for that claim.

**Test.** `TestDrainedInstanceAnswersNoQuery`.
