# One unreadable sector in the unused end of the log fails `OpenNode` (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `OpenNode` fails with `storage_failed` although the other replicas are intact. It happens when one sector of the node's replication log
  is unreadable. Give that node an empty disk.
- **Cause:** EIO in the log is `storage_failed`, and is not handled like damage.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/unreadable-log-sector-fails-open`, which is expected to fail.
