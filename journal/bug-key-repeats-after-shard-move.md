# An idempotency key runs again after its shard has moved

**Found by** the model tester `remaining`. A repeated `Node.Submit` reached the new owner of a listed shard, and charged again.

**Cause.** Keys stay in the old owner's database, and the new owner does not ask it. A service that sets `instances` is not affected, since its shards never change their database.

**Not attempted.** A fix has to move keys with their calls, or to ask each earlier owner for `IdempotencyKeyRetention`. Both need new messages and stored fields.
