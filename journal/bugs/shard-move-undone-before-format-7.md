# During an upgrade, a failover undid a shard move

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Confirmed writes stayed at the old owner of a shard, which had failed over during the move while a node of its service still had 0579392.
- **Cause:** The assignment of shards is stored only from format 7, so the next leader took them back by its own, older directory.
- **Fix:** Before format 7, a replicated instance keeps and serves the shards that its directory gives away, and `status` reports that, so step 1 of the move
  does not end. It also gains shards only on the node of its name, as from format 7 on.
- **Cost:** A move waits for the end of the upgrade.
- **Remains:** A 0579392 node that runs the old owner with the new directory releases the shards by itself, and another such node can take them back.
- **Replaced:** [A node of 0579392 is now refused](../mixed-versions.md), and shards no longer move.
- **Test:** The script of this name asserts the refusal, and that no call is lost.
