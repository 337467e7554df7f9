# A caller that fails over to a clock that is ahead cancels a call early

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A call ends with `deadline_exceeded` long before its timeout. It happens when its caller fails over to a node whose clock is ahead.
  Keep the clocks synchronized.
- **Cause:** The stored deadline is a wall time, which the next leader compares with its own clock.
- **Fix:** The callee of a running call counts the timeout on its own monotonic clock. So a later process of the caller leaves the deadline to it, and
  cancels only after the whole timeout has passed again, or at the stored time if the callee has wire version 2. A call that is not running yet has no
  such witness: [bug-caller-failover-expires-pending-call.md](bug-caller-failover-expires-pending-call.md).
- **Cost:** After a restart of the caller, `CancelRequested` can appear late while the callee is unreachable. If the callee has also restarted, on a
  clock that is behind, the run expires late.
- **Test:** `TestClockOfRestartedCallerExpiresNoRunningCallEarly`, which fails without the fix, and
  `testdata/bugs/remaining/caller-failover-expires-call-early`.
