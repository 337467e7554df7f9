# A caller that fails over to a clock that is ahead cancels a pending call early (open)

- **Found by:** the fix of [bug-caller-failover-expires-call-early.md](bug-caller-failover-expires-call-early.md), which leaves it.
- **Symptom:** A call that no callee has started ends with `deadline_exceeded` long before its timeout.
- **Cause:** The stored deadline is a wall time, which the next leader compares with its own clock.
- **Fix:** Open, and not attempted. The database is the same as after real downtime, after which the call must not be sent. Nodes would have to
  exchange readings of their clocks, and store the offset of each leader.
- **Test:** `testdata/bugs/remaining/caller-failover-expires-pending-call`, which is expected to fail.
