# A callee whose clock is ahead expires a run while its caller is down (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A call ends with `deadline_exceeded` long before its timeout. It happens when its callee fails over to a clock that is ahead while the
  caller is unreachable for 5 s. Keep the clocks synchronized.
- **Cause:** After 5 s without a reading of the caller's clock, the callee's own clock decides (`internal/protocol/caller_clock.go`).
- **Fix:** Open after one attempt. It let the run wait for its caller until the whole timeout had passed again. The script then passed, but
  `TestCalleeEnforcesDeadlineWhileCallerIsStopped` failed: after real downtime, which leaves the same database and clock, the run no longer ended
  while its caller was down. Only readings of the former leader's wall clock could tell the two apart, and nodes exchange none.
- **Test:** `testdata/bugs/remaining/callee-clock-expires-run-without-caller`, which is expected to fail.
