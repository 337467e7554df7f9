# A re-drive loses the signal to a compensated child (open)

- **Found by:** reading the limits of [an earlier fix](bug-redrive-loses-signal-to-child.md). A model tester reproduced it.
- **Symptom:** A re-drive stays open without an error. It happens when it calls a compensated child again, and that waits for a signal that a saved `Do` had sent. Submit the signal outside a step.
- **Cause:** The new call lacks the signals of the earlier one, and the saved step does not run again.
- **Fix:** No fix was attempted.
- **Test:** `testdata/bugs/remaining/redrive-loses-signal-to-compensated-child`, which is expected to fail.
