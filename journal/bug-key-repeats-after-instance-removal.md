# An idempotency key runs again after its instance was removed (open)

- **Found by:** reading, during the fix of `bug-key-repeats-after-shard-move.md`.
- **Symptom:** A repeated `Submit` charges again after the listed instance that made its call was drained and unlisted.
- **Cause:** The key is only in the removed database, and a drain does not wait for keys to expire.
- **Fix:** Not attempted. A drain would have to last for `IdempotencyKeyRetention`, or hand over its keys together with their calls' results.
  The procedure in `docs/operations.md` now moves the shards first, and waits for `Stats.FormerOwners`.
- **Test:** `testdata/bugs/remaining/key-repeats-after-instance-removal`, which is expected to fail.
