# A charge committed after its deadline

- **Found by:** the model tester `values`.
- **Symptom:** The callee failed over to a clock that was behind, the caller restarted, and the call was done 5 s late.
- **Cause:** Since b3ff5e10, each side left the deadline to the other.
- **Fix:** That change is undone, which reopened [caller-failover-expires-call-early.md](caller-failover-expires-call-early.md).
- **Test:** `TestRestartedCallerEnforcesADeadlineThatItsCalleeHasNotReached`, and `testdata/bugs/calls/restarted-caller-misses-deadline`.
