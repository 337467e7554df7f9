# A caller that failed over to a clock that was ahead cancelled a running call early

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A call ended with `deadline_exceeded` after 3 s of its 120 s.
- **Cause:** The stored deadline is a wall time, which the next leader compared with its own clock.
- **Failed attempt:** b3ff5e10 left the deadline to the callee without asking it. A callee that had restarted too never shortens an expiry, because it
  relies on the caller's cancel, so neither enforced it: [bug-restarted-caller-misses-deadline.md](bug-restarted-caller-misses-deadline.md).
- **Fix:** Before it cancels a call of an earlier epoch, the caller sends an `ExpiryQuery` (`internal/protocol/callee_clock.go`). The callee reports
  remaining time only for a run that arrived in its present process, and by whichever of its wall and monotonic clocks has advanced more. The caller
  keeps that time on its own monotonic clock, so it still enforces the deadline if the callee fails over afterwards. It holds signals until the report.
- **Cost:** Two messages of wire version 5 per such call. Its cancel is requested a round trip later, or 5 s later if the callee does not answer.
- **Limit:** If the callee has restarted too, or has not reported the call as started, the caller's clock decides:
  [bug-caller-failover-expires-pending-call.md](bug-caller-failover-expires-pending-call.md).
- **Tests:** `TestClockOfRestartedCallerCancelsNoRunningCallEarly` fails without the query. Each of
  `TestRestartedCallerEnforcesADeadlineThatItsCalleeHasNotReached`, `TestRestartedCallerSendsNoSignalPastDeadlineWithoutExpiryReport` and
  `TestBackwardStepOfCalleesClockExtendsNoDeadlineOfARestartedCaller` failed with the three guards removed. The case
  `remaining/caller-failover-expires-call-early` runs real processes.
