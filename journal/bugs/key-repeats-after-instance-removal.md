# An idempotency key ran again after its instance was removed

- **Found by:** reading, during the fix of `key-repeats-after-shard-move.md`.
- **Symptom:** A repeated `Submit` charged again after the listed instance that made its call was drained and unlisted.
- **Cause:** The key is only in the removed database, and a drain ignored keys.
- **Fix:** A drain is refused while a key is stored, in a service with listed shards or one listed instance. Only there can `Submit` reach another instance later.
  The check precedes the drain, so the instance keeps its shards, and is repeated at its end. `--abandon-keys` overrides it, independently of `--abandon-failed`.
  A handover of the keys was not built: it would have to move their calls' results too.
- **Cost:** Such a removal takes `IdempotencyKeyRetention`, or the override. Keys of `Tx` calls and of signals count too, since the store does not tell them apart.
- **Also:** A node kept the removed instance as the owner of its calls, so `Node.GetStatus` waited until its context ended. It now returns `ErrUnknownCall`, like any other node.
- **Tests:** `TestDrainIsRefusedWhileIdempotencyKeyIsStored`, `TestDrainSucceedsAfterIdempotencyKeysHaveExpired`, `TestDrainFailsWhileIdempotencyKeysAreStored`,
  `TestCallOfRemovedInstanceIsUnknownAtNodeThatSubmittedIt` and `testdata/bugs/shards/key-repeats-after-instance-removal`.
