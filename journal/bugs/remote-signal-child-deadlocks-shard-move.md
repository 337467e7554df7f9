# A remote child that waited for a signal deadlocked a shard move

**Found by** the model tester `waits`.

**Symptom.** The call that would send the signal was rejected with `wrong_shard`.

**Cause.** The old owner saw only the signal waits of the shard's own runs.

**Fix.** Any wait for a callee counts as a possible wait for a signal. [The rule](signal-child-starves-shard-move.md) has the costs.

**Tests.** `TestOldOwnerAcceptsSenderOfSignalForRemoteChild` and `testdata/bugs/shards/remote-signal-child-deadlocks-shard-move`. Both failed without the fix.
