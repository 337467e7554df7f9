# A refused restore in place stopped running instances

- **Found by:** a model tester.
- **Symptom:** On a running service that had once been restored, `restore --in-place --at` another time exited with 2, but first stopped the instance. With a peer down, that lasted for the whole `--timeout`.
- **Cause:** The command took the time of the latest restore from the reports, and a report needs a repeated recovery, which stops the instance.
- **Fix:** A node compares the time with the stored cause of the latest recovery, and refuses before it stops the instance. The command reads the instances that have refused only if another one has that time,
  or still awaits its recovery. It treats a running instance on a node that does not know the time as one that has refused.
- **Remains:** The time of an earlier restore that one instance still has counts as a repetition, so the instances stop before the command finds the later loss of a sibling and refuses.
- **Tests:** `TestRestoreInPlaceOfAnotherTimeStopsNoInstance`, and the case. `TestRepeatedRestoreInPlaceReadsSiblingOfAnotherTime` checks that a repetition still reads every instance.
