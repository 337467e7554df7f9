# A second shard move deadlocked

**Found by** the model tester `waits`.

**Symptom.** In a second move from one instance within `IdempotencyKeyRetention`, a run's child in another moving shard was rejected with `wrong_shard`.

**Cause.** The old owner took the periodic key query of the first move for a claim, and released its idle shards, which nobody owned afterwards.

**Fix.** The [fix of another bug](key-query-undoes-drain.md) gave that query its own message kind, which does not count as a claim.

**Test.** `testdata/bugs/shards/second-shard-move-deadlocks`, which failed for the tester before that fix. `TestOnlyClaimReleasesIdleShardsWhileAnotherShardHasOpenRun` fails without it.
