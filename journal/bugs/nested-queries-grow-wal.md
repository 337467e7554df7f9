# Nested queries defeated checkpoint pauses, so the WAL grew

- **Found by:** the model tester `crashes`.
- **Symptom:** With 8 clients of a query whose handler queries the same instance, the WAL reached 120 MiB after 300 overwrites of one 400 KB row. Each failed pause delayed queries by 500 ms.
- **Cause:** `canAdmitLocked` held a nested query during the pause, while the pause waited for its outer snapshot in the same pool. The pause expired, and `pauseFrames` doubled.
- **Fix:** A pause admits a nested query while a snapshot of a lower query depth runs in the pool. Depth 0 is held, so the levels drain in order. The WAL then reached 18 MiB.
- **Cost:** None measured.
- **Test:** `TestPauseAdmitsNestedQueryOnlyBelowARunningSnapshot`, seen failing without the fix, and `testdata/bugs/storage/nested-queries-grow-wal`.
