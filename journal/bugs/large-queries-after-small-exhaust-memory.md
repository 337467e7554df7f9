# A burst of large query responses after small ones exhausted memory

- **Found by:** testing the [admission of queries](large-queries-exhaust-memory.md).
- **Symptom:** After 64 responses of one byte, 64 concurrent ones of 16 MiB raised the peak RSS by 3,224 to 4,346 MiB.
- **Cause:** The estimate was small, so all 64 handlers started before the first large response was known. Each held its value and the codec's copies of it.
- **Rule:** Only a burst's own responses raise its concurrency above 8, by one each. The allowance falls again with the number of running handlers. The same burst then took 721 MiB, in one run.
- **Cost:** Slow start alone would time out a burst of slow queries. So a query waits for it at most 1 s, or twice the handler's last duration, and at most a quarter of what that duration leaves of its timeout.
  A burst whose first large response takes longer is admitted as before. Each query reads the clock twice more.

| Other option | Outcome |
|---|---|
| Encode at most 8 responses at once | Kept. Alone, the burst took 2,072 to 2,216 MiB, and one of valid responses of 4 MiB took 682 to 860 MiB instead of 1,108 to 1,176 MiB |
| A fixed limit of 8 | Not built: a few slow queries would block their kind at any time |
| Admit in steps while the heap does not grow | Not built: it misses a handler that allocates while it reads, and depends on the rest of the process |

**Tests:** `TestBurstAfterSmallResponsesGrowsOnlyWithItsOwnResponses`, `TestBurstAfterSmallResponsesEncodesEightAtOnce`, and `testdata/bugs/calls/large-queries-after-small-exhaust-memory`, which failed without the rule.
