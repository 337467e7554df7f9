# Pods that are killed together in a scale-down take majorities with them (limit)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Instances stop after a scale-down. It happens when two or more leaving pods are killed before `Shutdown` has moved their replicas.
  Remove one pod at a time, and keep its volume until `callkernel status` exits with 0.
- **Cause:** The pods held two or three replicas of those instances. The script's `lost` counts their charges, which the disks of the killed pods still have.
- **No fix is possible.** No node learns of the scale-down before the kill. Any placement has two nodes that hold the majority of an instance, and the remaining replica
  cannot know whether they confirmed a commit without it. Continuing from it would break G8, so that is left to `callkernel force`.
- **Test:** `testdata/bugs/membership/pods-killed-in-scale-down-take-majority`.
- **Outcome:** It is a [limit](../../docs/guarantees.md#the-limit-of-g9). The script asserts that the instance waits, and continues without a loss.
