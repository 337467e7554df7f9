# A caller that fails over to a clock that is ahead cancels a call early (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A call ends with `deadline_exceeded` long before its timeout. It happens when its caller fails over to a node whose clock is ahead.
  Keep the clocks synchronized.
- **Cause:** The stored deadline is a wall time, which the next leader compares with its own clock.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/caller-failover-expires-call-early`, which is expected to fail.
