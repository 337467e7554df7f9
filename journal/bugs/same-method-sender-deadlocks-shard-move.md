# A sender with the waiting run's method deadlocked a shard move

- **Found by:** reading the limits of [an earlier fix](signal-sender-deadlocks-shard-move.md). A model tester reproduced it.
- **Symptom:** A shard move did not end while a run of that shard waited for a signal from a new call of the same method.
- **Cause:** The old owner rejected new calls of a waiting run's method, and the new owner waited for the release of the shard.
- **Fix:** The old owner accepts that method again once the move has stalled; see [the rule](sender-with-hook-deadlocks-shard-move.md).
- **Cost:** The sender waits for the stall timeout, which doubles each time that it expires. While new waiting runs keep arriving, it can exceed `RejectionTimeout`.
- **Tests:** `TestOldOwnerAcceptsSenderOfSameMethodAfterStall`, which failed without the fix, and `testdata/bugs/shards/same-method-sender-deadlocks-shard-move`.
