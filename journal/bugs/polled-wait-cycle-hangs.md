# A wait cycle through `WatchStatus` lasted for `RejectionTimeout`

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** Two calls stayed open without an error, when a handler watched a call that was behind its own ordering key.
- **Cause:** The wait was registered, but always as one that the handler can abandon, since it may stop watching after any change.
- **Fix:** A call that waits for its ordering key has no further change. Once the handler has seen its current revision, the wait counts like
  `Method.Wait`.
- **Cost and limits:** A cycle through a watched call that is already running still takes `RejectionTimeout`, since its next progress report could end
  the watch.
- **Test:** `TestOrderingCycleThroughNodeFailsWithDeadlock`.
  That and `testdata/bugs/calls/polled-wait-cycle-hangs` failed without the fix.
