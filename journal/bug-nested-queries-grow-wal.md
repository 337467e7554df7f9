# Nested queries defeat checkpoint pauses, so the WAL grows (open)

- **Found by:** a model tester.
- **Symptom:** with 8 clients of a query whose handler queries the same instance, the WAL reached 120 MiB after 300 overwrites of one 400 KB row. Each failed pause delays queries by 500 ms.
- **Cause:** `canAdmitLocked` holds a nested query during the pause, while the pause waits for its outer snapshot in the same pool. The pause expires, and `pauseFrames` doubles.
- **Fix:** not attempted, for lack of time. Untested proposal: during a pause, admit a nested query while a snapshot of a lower `queryDepth` runs in the pool.
- **Test:** `testdata/bugs/crashes/nested-queries-grow-wal`, expected to fail.
