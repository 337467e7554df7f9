# E3: OnAbort commits while an attempt still works

- **Found by:** the model tester `history`.
- **Symptom:** `OnAbort` commits while an attempt still does outside work. It happens when the call is cancelled while that attempt runs on a
  partitioned leader. Make the undoing also block later work with the run's idempotency key.
- **Cause:** `getNextFunction` (`internal/protocol/tasks.go:95`) knows only the attempts of its own process.
- **Why no fix is possible** (an argument, not an attempt): The new leader sees the same silence whether the old one is destroyed or partitioned. In the first case
  G9 requires the hook to run without an operator, so it also runs in the second. A lease would need a bound on clocks and pauses, which G6 excludes, and would
  have to end the process, since the handler in this case ignores its context. Even that would not recall a request that is already on its way. Only the outside
  system can order the two, by a voided key.
- **Default:** It is a limit. `OnAbort` [waits for the previous leader](../abort-after-failover.md) for up to a minute, and the script asserts that.
- **Test:** `testdata/bugs/calls/known-abort-before-attempt-ends`.
- **Changed script:** In 13 of 48 runs, the next leader's attempt finished before the cancel arrived, which is right, and the script failed for lack of an
  `OnAbort`. That attempt now works for 4 s. The expectation is unchanged.
