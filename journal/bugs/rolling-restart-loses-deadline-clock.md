# A fast rollout loses the deadline clock

- **Found by:** a model tester.
- **Symptom:** With clocks that differed by 15 minutes, a timeout of 10 minutes ended after a few seconds of restarts that followed the readiness rule.
- **Cause:** The first request for the clock of the leader failed at once if the routes of the new process lagged behind its reports. It was repeated after 1 s, in which the node was ready and could take over.
- **Fix:** That request ignores the routes. A new process is ready only with a reading for each instance that it holds, and takes none over while its first request is pending.
- **Test:** `TestLeaderClockIsReadBeforeItsRouteIsKnown`, and `testdata/bugs/calls/rolling-restart-loses-deadline-clock`. `TestRolloutBetweenSkewedClocksKeepsTimeout` passes without this fix, since the tasks of the simulator do not preempt the reconciler.
- **Cost:** Readiness can take one more round trip.
