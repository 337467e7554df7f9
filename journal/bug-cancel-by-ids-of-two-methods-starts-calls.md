# A cancel by ids of alternating methods starts waiting calls (open)

- **Found by:** the model tester `windows`. a2f3810d has it too.
- **Symptom:** All 40 selected calls that waited for a concurrency slot took effect. The reported outcomes were true.
- **Cause:** `listBatches` (`cmd/callkernel/cancel_order.go`) reorders only consecutive ids of one method.
- **Fix:** Not attempted. Cancelling all waiting calls of a method before its first running one would widen [the opposite case](bug-cancel-by-ids-precedes-handler-of-same-method.md).
- **Test:** `testdata/bugs/windows/cancel-by-ids-of-two-methods-starts-calls`, which is expected to fail.
