# An idempotency key ran again after its shard had moved

**Found by** the model tester `remaining`. A repeated `Submit` reached the new owner of a listed shard, and charged again.

**Cause.** Keys stay in the old owner's database, and the new owner did not ask it. `Submit` also ignored the claim of shards, so both owners stored keys while two directories were in use.

**Fix.** Only the owner of a shard stores a new key. Each instance stores the shards that it has released, and reports them to a claimant while it has keys from that time.
The claimant stores these former owners, and passes each unknown key to them first. It forgets one whose keys have expired (`internal/protocol/key_ownership.go`).

**Failed attempt.** The only instance of a service stores keys without a claim. I derived its release from `ShardAssignment`, which a single copy does not store. It now marks all shards with its first key.

**Rejected.** Asking every instance always: one stopped instance would stop every `Submit`. Copying the keys: a key is stored as a hash, so its shard is unknown.

**Cost.** With listed shards, `Submit` waits for the first claim, as keyed calls do. After a move, a new key takes one more request, and waits while a former owner is down. All nodes must be upgraded before the move.

**Remains.** `key-repeats-after-instance-removal.md`.

**Tests.** `internal/integration/moved_keys_test.go`.
