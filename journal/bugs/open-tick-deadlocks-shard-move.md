# An open tick deadlocked a move of shard 0

**Found by** the model tester `clients`.

**Symptom.** A tick's child had a key in shard 0, which was moving. Both instances rejected it until the tick failed with `wrong_shard`.

**Cause.** The old owner keeps shard 0 for an open tick, but traced only the runs of that shard, so the child was never bound to it.

**Fix.** The release also starts a trace at each open tick.

**Cost.** None.

**Test.** `TestOpenTickCanCallTheMovingShardOfSchedules`.
