# Two plain file copies confirm each other (open)

- **Found by:** reading the limits of [an earlier fix](bug-two-restored-peers-repeat-call.md). A model tester reproduced it.
- **Symptom:** A finished call runs again with another result. It happens when caller and callee, each with one copy, are both restored from plain file copies. Restore from `callkernel backup`.
- **Cause:** Both have lost the evidence, so they look like two simultaneous moves.
- **Fix:** No fix was attempted.
- **Test:** `testdata/bugs/remaining/two-file-copies-repeat-call`, which is expected to fail.
