# The advice after a restore names a node of the recovered instance (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `callkernel status` or `replicas` advises an empty disk for a node that has the current data. It happens when the former nodes of a
  restored instance return with their disks. Empty those former nodes before they return.
- **Cause:** Each group reports the other as foreign, and the CLI prints both reports. `replicas` always has the wrong one too, and `status` can show
  only that one.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/advice-empties-recovered-node`, which is expected to fail.
