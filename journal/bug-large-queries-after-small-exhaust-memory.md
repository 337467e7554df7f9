# A burst of large query responses after small ones exhausts memory (open)

- **Found by:** testing the [admission of queries](bug-large-queries-exhaust-memory.md).
- **Symptom:** After 64 responses of one byte, 64 concurrent ones of 16 MiB raised the peak RSS by 3,224 to 4,346 MiB.
- **Cause:** The estimate is small, so all 64 handlers start before the first large response is known.
- **Fix:** Open. The estimate was the attempt. Two other designs were rejected without being built: a fixed limit of 8 would let a few slow
  queries block their kind at any time, and a limit on encoders would not bound what handlers allocate. `WithConcurrencyLimit` bounds it.
- **Test:** `testdata/bugs/remaining/large-queries-after-small-exhaust-memory`, which is expected to fail.
