# E3: OnAbort commits while an attempt still works (open)

- **Found by:** the model tester `history`.
- **Symptom:** `OnAbort` commits while an attempt still does outside work. It happens when the call is cancelled while that attempt runs on a
  partitioned leader. Make the undoing also block later work with the run's idempotency key.
- **Cause:** `getNextFunction` (`internal/protocol/tasks.go:95`) knows only the attempts of its own process.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/history/known-abort-before-attempt-ends`, which is expected to fail.
- **Changed script:** In 13 of 48 runs, the next leader's attempt finished before the cancel arrived, which is right, and the script failed for lack of an
  `OnAbort`. That attempt now works for 4 s. The expectation is unchanged.
