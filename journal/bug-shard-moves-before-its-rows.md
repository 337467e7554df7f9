# A shard moves before its rows (open)

- **Found by:** reading, and confirmed on real processes.
- **Symptom:** Both owners get the new directory, and step 2 of "Move shards" is skipped. The new owner runs calls without the routing key's rows, and `status` exits with 0.
- **Cause:** The kernel moves no application rows. It takes the new owner's directory as the confirmation that they were copied.
- **Fix:** Open, and not attempted. The kernel cannot check the copy, since it does not know which rows belong to a shard, or whether there are any.
  A separate confirmation by the operator would protect against a directory that reaches all nodes at once. It needs a new command and a stored field, and would stop the moves that are documented today.
- **Test:** `testdata/bugs/remaining/shard-moves-before-its-rows`, which is expected to fail.
