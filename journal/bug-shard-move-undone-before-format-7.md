# During an upgrade, a failover undoes a shard move (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Confirmed writes stay at the old owner of a shard, where no query finds them. It happens when that owner fails over during a shard move
  while a node of its service still has 0579392. Finish the upgrade before you move shards.
- **Cause:** The release of shards is stored only from format 7, so the next leader takes them back by its own, older directory.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/shard-move-undone-before-format-7`, which is expected to fail.
