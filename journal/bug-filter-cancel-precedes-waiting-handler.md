# A cancel by filter starts the fallback of a waiting handler (open)

- **Found by:** the model tester `sagas`. It is the remainder of [the order of ids](bug-bulk-cancel-precedes-waiting-handler.md).
- **Symptom:** One filter selected 600 bookings and the charges that they awaited with `SubmitAndWait`. The command exited with 0, and 83 bookings sent an invoice. a2f3810d fails too.
- **Cause:** A filter cancels from the newest call to the oldest, and delays only children. No record links any other call to the handler that waits for it.
- **Fix:** Not attempted. The call could store the run that made it, and `cancelPlan` could treat that as an ancestor.
- **Test:** `testdata/bugs/remaining/filter-cancel-precedes-waiting-handler`, which is expected to fail. It repeats the race up to eight times.
