# A caller that fails over to a clock that is ahead cancels a pending call early (open)

- **Found by:** the attempt to fix [bug-caller-failover-expires-call-early.md](bug-caller-failover-expires-call-early.md).
- **Symptom:** A call that no callee has started ends with `deadline_exceeded` long before its timeout.
- **Cause:** The stored deadline is a wall time, which the next leader compares with its own clock.
- **Fix:** Open; this is an argument, not an attempt. The database is the same as after real downtime, after which the call must not be sent. Counting
  the timeout again would let it take effect after its deadline, which is worse. An exchange of clock readings between nodes would help only while one
  of them keeps running, and was not attempted.
- **Test:** `testdata/bugs/remaining/caller-failover-expires-pending-call`, which is expected to fail.
