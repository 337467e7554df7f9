# A re-drive ran a child with another shard from its start

- **Found by:** the model tester `records`.
- **Symptom:** A child with `WithSameInstanceAs` charged twice.
- **Cause:** That option gave a shard in one run and an instance in the other, and any difference made a new call without the steps.
- **Fix:** A child below which an effect may stand continues its steps whatever its shard. An instance that lacks them refuses it.
- **Cost:** Such a child fails with `redrive_refused` if its new routing key belongs to another instance.
- **Test:** `TestRepeatedChildKeepsItsEffectsUnderAnotherShard` fails without the fix.
