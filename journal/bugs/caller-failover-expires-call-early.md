# A caller that fails over to a clock that is ahead cancels a call early

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A call ends with `deadline_exceeded` long before its timeout. It happens when its caller fails over to a node whose clock is ahead.
 
- **Cause:** The stored deadline is a wall time, which the next leader compares with its own clock.
- **First attempt:** b3ff5e10 left the deadline of a running call to its callee, and passed the script. It was undone, because a charge could then commit
  after its deadline: [restarted-caller-misses-deadline.md](restarted-caller-misses-deadline.md). Once both sides have restarted, two
  wall clocks cannot show which is wrong.
- **Second attempt:** 050e0308 let the caller ask a callee that had not restarted for the remaining time, and passed the script. It was undone too, because two
  [calls charged after their deadline](expiry-report-lets-call-outlive-timeout.md), and one earlier step of the callee's clock disabled it. An early end has no effect, so it is the lesser harm.
- **Third attempt:** The new leader shifted deadlines by an offset that it had measured beforehand. That covered a constant offset, but not the script's step, and
  [ran a call after its deadline](caller-failover-expires-pending-call.md). It was not kept.
- **Fix:** The [deadline clock](../deadline-clock.md), which the next leader continues. The arguments above hold only where the monotonic clocks stop or restart too.
- **Test:** `testdata/bugs/calls/caller-failover-expires-call-early`.
