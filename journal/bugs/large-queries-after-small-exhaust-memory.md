# A burst of large query responses after small ones exhausts memory (open)

- **Found by:** testing the [admission of queries](large-queries-exhaust-memory.md).
- **Symptom:** After 64 responses of one byte, 64 concurrent ones of 16 MiB raised the peak RSS by 3,224 to 4,346 MiB.
- **Cause:** The estimate is small, so all 64 handlers start before the first large response is known. Each held its value and the codec's copies of it.
- **Attempt:** At most 8 responses of one query are encoded at once, which bounds the kernel's copies. In three runs each, the burst then took 2,072 to 2,216 MiB,
  and one of valid responses of 4 MiB took 682 to 860 MiB instead of 1,108 to 1,176 MiB. It costs two more lock operations per query.
- **Why it is open:** The handlers' own values are 1,024 MiB, which the garbage collector doubles. Until a handler returns, its burst looks like the
  small one before it, so only a lower concurrency for every query would bound that. A fixed limit of 8 was not built: a few slow queries would
  block their kind at any time. `WithConcurrencyLimit` sets such a limit for one query.
- **Test:** `TestBurstAfterSmallResponsesEncodesEightAtOnce`, which failed without the limit, and `testdata/bugs/remaining/large-queries-after-small-exhaust-memory`,
  which is expected to fail. It kills its nodes as soon as one has grown by 1,200 MiB.
