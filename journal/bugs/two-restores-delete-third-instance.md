# The documented restore deleted the replicas of other instances

- **Found by:** the model tester `tools`.
- **Symptom:** Two of three listed instances were prepared for a restore while all nodes were stopped. The intact third instance lost its majority, and 20 of 20 confirmed rows.
- **Cause:** `docs/recovery.md` said to empty `PATH.replicas`, which also has the node's log and its replicas of other instances.
- **Fix:** The step is gone, and the page says to keep that directory. The tester ran the restore without it under `Open` and `OpenNode`. No code changed.
- **Test:** `testdata/bugs/recovery/two-restores-delete-third-instance` performs the step if the page has it.
