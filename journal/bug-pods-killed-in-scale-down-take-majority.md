# Pods that are killed together in a scale-down take majorities with them (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Instances stop after a scale-down. It happens when two or more leaving pods are killed before `Shutdown` has moved their replicas.
  Remove one pod at a time, and keep its volume until `callkernel status` exits with 0.
- **Cause:** Only `Shutdown` moves replicas. The script's `lost` counts the charges of the unavailable instances; the disks of the killed pods still
  have them.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/pods-killed-in-scale-down-take-majority`, which is expected to fail.
