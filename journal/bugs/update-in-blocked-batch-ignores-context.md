# An `Update` in a blocked batch ignored its context

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `Update` did not return when its context ended, while a later transaction function of the same batch blocked.
- **Cause:** Only the writer ended a transaction whose function had run.
- **Fix:** Once its context has ended and one other function has run for 2 s more, the `Update` takes its operation from the writer and returns
  `ErrCommitUnknown`. Its own function is never running then, and does not run again.
- **Cost and limits:** Two atomic operations per transaction. A single copy can now return `ErrCommitUnknown` too. An `Update` still waits for its own
  function. A [stalled disk](submit-at-frozen-leader-ignores-timeout.md) was fixed later.
- **Test:** `TestUpdateReturnsWhileLaterFunctionOfItsBatchBlocks`.
  That and `testdata/bugs/calls/update-in-blocked-batch-ignores-context` failed without the fix.
