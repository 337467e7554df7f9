# A caller that fails over to a clock that is ahead cancels a pending call early (open)

- **Found by:** the attempt to fix [bug-caller-failover-expires-call-early.md](bug-caller-failover-expires-call-early.md).
- **Symptom:** A call that no callee has started ends with `deadline_exceeded` long before its timeout.
- **Cause:** The stored deadline is a wall time, which the next leader compares with its own clock.
- **Why no fix is possible for a step** (a proof, not an attempt): In the test, the followers' clocks step by 3 minutes and the leader dies. Now pause
  the caller's virtual machines for 3 minutes instead, let the followers resume and correct their clocks, and lose the leader. The followers see the
  same disks, messages and clock readings, and the callee never had the call. There the deadline has passed, and sending the call would charge late.
  Expiring it is the safe choice in both, since the call then truthfully has no effect.
- **Not attempted:** A constant offset differs from a pause, if nodes record each other's wall clocks beforehand. That needs readings in the heartbeats
  and a stored offset for each epoch. It would also cover [a running call](bug-caller-failover-expires-call-early.md).
- **Test:** `testdata/bugs/remaining/caller-failover-expires-pending-call`, which is expected to fail.
