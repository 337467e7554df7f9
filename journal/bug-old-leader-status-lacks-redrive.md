# Under a 0579392 leader, other nodes do not report a re-drive (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `Status.RedrivenAs` is empty for a call that was re-driven. It happens at other nodes while a 0579392 node runs the instance. Ask that
  node, or finish the upgrade.
- **Cause:** The old leader's response has no such field.
- **Fix:** Open; this is an argument, not an attempt. No request between nodes makes 0579392 return the field, and the asking node need not have a
  replica. Refusing the status of every failed call during the upgrade would hide its state too.
- **Review:** The old leader's response is the same with and without a re-drive, so only a refusal could be exact, and it would fail `GetStatus` for every
  failed call in a plain upgrade. A node with a replica could read the field locally, which was not attempted, and would leave the other nodes.
- **Test:** `testdata/bugs/remaining/old-leader-status-lacks-redrive`, which is expected to fail.
