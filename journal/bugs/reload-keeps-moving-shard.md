# Reloads of an unchanged directory kept a moving shard on its old owner

- **Found by:** the model tester `handoff`. A regression of the [admission rule](sender-with-hook-deadlocks-shard-move.md).
- **Symptom:** With a reload every 3 s and hooked calls of 5 s, the old owner ran 700 of 703 bookings and still held the shards after 40 s.
- **Cause:** Each new snapshot reset `handoff.SenderAdmission`, which then admitted every method again.
- **Fix:** Only a change of the instance's shards resets it.
- **Tests:** `TestUnchangedDirectoryKeepsOldOwnerRejectingMethodThatSetsTimers`, which failed without the fix, and `testdata/bugs/shards/reload-keeps-moving-shard`.
