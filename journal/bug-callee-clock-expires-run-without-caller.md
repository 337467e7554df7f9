# A callee whose clock is ahead expires a run while its caller is down (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A call ends with `deadline_exceeded` long before its timeout. It happens when its callee fails over to a clock that is ahead while the
  caller is unreachable for 5 s. Keep the clocks synchronized.
- **Cause:** After 5 s without a reading of the caller's clock, the callee's own clock decides (`internal/protocol/caller_clock.go`).
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/callee-clock-expires-run-without-caller`, which is expected to fail.
