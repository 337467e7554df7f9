# A new group without its log starts without confirmed commits (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A new instance runs without its confirmed commits. It happens when its only node loses power before its first restart and the log files
  are then deleted. Never delete `log-0` or `log-1`.
- **Cause:** Until its first sync or close, a new group's label looks like that of an interrupted conversion.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/new-group-without-log-loses-commits`, which is expected to fail.
