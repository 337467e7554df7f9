# Direct and nested queries together defeated checkpoint pauses

- **Found by:** the model tester `closing`, who also wrote the patch. It is a regression of [4387ac1c](nested-queries-grow-wal.md).
- **Symptom:** With overlapping queries of 350 ms, half of them from a query handler of another instance, the WAL reached 160 MiB instead of 21 MiB.
- **Cause:** The pause admitted those nested queries while unrelated snapshots of depth 0 ran, so it needed twice their duration and timed out.
- **Fix:** The pause restarts its timeout once, when the last snapshot of depth 0 ends. The WAL then reached 24 MiB.
- **Remains:** By reading, queries of several depths can need more than one restart, and a writer that waits for the pause still gives up after 500 ms.
- **Cost:** A `View` can wait 1 s instead of 500 ms.
- **Test:** `TestPauseRestartsItsTimeoutForNestedQueriesThatItHasAdmitted`, seen failing without the fix, and `testdata/bugs/storage/mixed-queries-grow-wal`.
