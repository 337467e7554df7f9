# A resubmitted run sends its signal again (open)

- **Found by:** reading the limits of [an earlier fix](bug-resubmitted-run-repeats-call-and-wait.md). A model tester reproduced it.
- **Symptom:** A call receives a signal twice. It happens after `resolve --state pending` of a lost run that had signalled a call of another instance with a generated key. Derive that key from `Run.IdempotencyKey`.
- **Cause:** Signals have no state in doubt, and the step that generated the key was lost. In one run each, the signal did not repeat with `Run.IdempotencyKey`, or to a call of the restored instance.
- **Fix:** No fix was attempted.
- **Test:** `testdata/bugs/remaining/resubmitted-run-repeats-signal`, which is expected to fail.
