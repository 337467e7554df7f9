# A shard with over 320 calls per second was never released

- **Found by:** the model tester `moves`. A regression of 50a2c38c.
- **Symptom:** 30 s after the only wait had ended, the old owner had run 12,120 further calls.
- **Cause:** Accepted calls added entries faster than `traceReleasedShards` scanned them, so the scan never ended and the result of the previous one stayed in force.
- **Fix:** A scan covers only the ids that existed at its start. The oldest record is read from the index independently of the scan.
- **Cost:** One further index lookup per key of a moving shard every 200 ms.
- **Test:** `testdata/bugs/shards/hot-shard-never-released`. `TestScanOfReleasedShardEndsWhileEntriesAreAddedFasterThanItReads` fails without the bound of the scan.
