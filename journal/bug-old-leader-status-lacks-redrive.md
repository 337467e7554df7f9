# Under a 0579392 leader, other nodes do not report a re-drive (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `Status.RedrivenAs` is empty for a call that was re-driven. It happens at other nodes while a 0579392 node runs the instance. Ask that
  node, or finish the upgrade.
- **Cause:** The old leader's response has no such field.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/old-leader-status-lacks-redrive`, which is expected to fail.
