# A sender with the waiting run's method deadlocks a shard move (open)

- **Found by:** reading the limits of [an earlier fix](bug-signal-sender-deadlocks-shard-move.md). A model tester reproduced it.
- **Symptom:** A shard move does not end. It happens when a run of that shard waits for a signal from a new call of the same method and shard. Send signals from another method.
- **Cause:** The old owner rejects new calls of a waiting run's method, and the new owner waits for the release of the shard.
- **Fix:** No fix was attempted.
- **Test:** `testdata/bugs/remaining/same-method-sender-deadlocks-shard-move`, which is expected to fail.
