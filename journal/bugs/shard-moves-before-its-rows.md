# A shard moves before its rows (fixed)

- **Found by:** reading, and confirmed on real processes.
- **Symptom:** Both owners get the new directory, and step 2 of "Move shards" is skipped. The new owner runs calls without the routing key's rows, and `status` exits with 0.
- **Cause:** The kernel moves no application rows. It takes the new owner's directory as the confirmation that they were copied.
- **No fix keeps the documented move.** Take a program whose keyed handler writes a row that stays with its instance, such as a log entry, so that step 2 copies nothing. Its correct
  move has the same directories, messages and SQL statements as the faulty move of a program that needs the row. The kernel must therefore accept both or refuse both.
- **Attempt:** A prototype refused both: a claimant treated released shards as held. The script's new owner then ran no call, but neither did that of its control, which copies the rows.
  `TestNewOwnerWaitsUntilOldOwnerHasReleasedShard` and `TestOldOwnerKeepsShardUntilItsRunHasFinished` timed out.
  A command to end that wait was not written. Every move that follows the manual of 0579392 would stop at it, and its calls would fail after `RejectionTimeout`.
- **Test:** `testdata/bugs/shards/shard-moves-before-its-rows`.

**Since then.** [A shard never changes its instance](../fixed-shards.md). The script now requires the refusal of that directory, and checks every row.
