# A drain loaded every open call into memory

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** The heap of an instance with 50,000 waiting calls grew sharply when a drain started.
- **Cause:** `StartDrain` restored each evicted call in order to trace it, and a trace restored each evicted parent and kept it in memory.
- **Fix:** The drain traces evicted calls in batches, from their index entries, and counts them. A trace reads an evicted run without restoring it.
- **Cost and limits:** Each evicted parent that a trace has reached keeps one map entry. Before database format 7 a drain still loads its calls, since
  0579392 would overlook evicted ones.
- **Test:** `TestDrainLeavesWaitingRecordsEvictedAndWaitsForThem`.
  That and `testdata/bugs/membership/drain-loads-every-open-call` failed without the fix.
