# 0579392 skips a new `OnAbort` (open)

- **Found by:** reading the limits of [an earlier fix](bug-upgrade-drops-new-compensation.md). A model tester reproduced it.
- **Symptom:** `OnAbort` does not run for a run that an upgraded node started. It happens when the deploy that upgrades from 0579392 adds the hook, and an old node handles the cancel. Add the hook in a later deploy.
- **Cause:** No stored field makes 0579392 wait for an `OnAbort` that it lacks.
- **Fix:** No fix was attempted.
- **Test:** `testdata/bugs/remaining/upgrade-drops-new-onabort`, which is expected to fail.
