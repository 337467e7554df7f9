# Sleeping runs kept their requests in memory

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** The heap grew with the requests of sleeping runs.
- **Cause:** Parked attempts were limited in number (4,096), not in bytes.
- **Fix:** Once parked attempts have 32 MiB of requests, a further one with over 8 KiB ends at its wait, and is replayed afterwards.
- **Cost and limits:** Those replays. A wait whose context has a deadline still keeps its goroutine, since a replay would start that timeout again.
- **Test:** `TestSleepingAttemptsAreLimitedInBytes`.
  That and `testdata/bugs/calls/sleeping-runs-keep-requests-in-memory` failed without the fix.
