# Listed single copies start empty beside a restored one (open)

- **Found by:** reading the limits of [an earlier fix](bug-partial-restore-of-listed-instances.md). A model tester reproduced it.
- **Symptom:** Instances answer from empty databases. It happens when the directory's only service lists six single copies, loses every disk, and has only one restored. Restore all before the first node starts.
- **Cause:** Single copies have no record of the instances that have existed, and empty siblings confirm each other.
- **Fix:** No fix was attempted.
- **Test:** `testdata/bugs/remaining/partial-restore-of-single-copies`, which is expected to fail.
