# `status` did not name the fence of a single copy

- **Found by:** the model tester `operator`. 0579392 has it too.
- **Symptom:** For a fenced or corrupt single copy under `OpenNode`, `status` said only that the admin address does not serve the instance.
- **Cause:** The command looks for the cause on the nodes only if the instance has replicas.
- **Fix:** A node's admin server adds its own problem with an instance to that error, so every command shows it.
- **Cost:** None.
- **Tests:** `TestStatusNamesFenceOfSingleCopy` and `testdata/bugs/recovery/status-hides-fenced-single-copy`. Both were seen failing without the fix.
