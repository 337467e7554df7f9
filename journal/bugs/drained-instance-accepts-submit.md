# A drained instance accepted a Submit

**Found by** the model tester `records`, as `drained-instance-accepts-submit` and `submit-undoes-completed-drain`.

**Symptom.** Other nodes forwarded `Submit`s to a drained instance until they had the new directory. Its removal lost an unsent call. A call to itself made it claim its shards again, and commit a row after the rows were copied.

**Cause.** `Submit` followed the directory, and did not check that the instance owned the shard of its key.

**Fix.** That of `key-repeats-after-shard-move.md`: a new key waits for the shard's owner.

**Test.** `TestDrainedInstanceStoresNoNewIdempotencyKey`, which fails without the fix.
