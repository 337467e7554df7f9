# A callee whose clock is ahead expires a run while its caller is down

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A call ends with `deadline_exceeded` long before its timeout. It happens when its callee fails over to a clock that is ahead while the
  caller is unreachable for 5 s.
- **Cause:** After 5 s without a reading of the caller's clock, the callee's own clock decides (`internal/protocol/caller_clock.go`).
- **Failed attempt:** The run waited for its caller until the whole timeout had passed again. The script then passed, but
  `TestCalleeEnforcesDeadlineWhileCallerIsStopped` failed: after real downtime, the run no longer ended while its caller was down.
- **Review:** The two cannot be told apart in the test's history. A step of the followers' clocks just before the leader dies looks like a pause of
  their hosts, and the only other witness, the caller, is down. A constant offset could be measured beforehand. That was not attempted for a callee,
  and [ran a call after its deadline](caller-failover-expires-pending-call.md) at a caller.
- **Fix:** The [deadline clock](../deadline-clock.md), which the next leader continues. The arguments above hold only where the monotonic clocks stop or restart too.
- **Test:** `testdata/bugs/calls/callee-clock-expires-run-without-caller`.
