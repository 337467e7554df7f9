# A step of the clock deleted idempotency keys

- **Found by:** the model tester `single-copy`.
- **Symptom:** The clock was 25 hours ahead for five commits, and a resubmission charged again.
- **Cause:** Keys and failed calls expired by the wall clock.
- **Fix:** They expire by a stored clock that counts only monotonic time, also across restarts and failovers. Putting `Retention` on that clock too
  was tried and dropped: the existing tests expect it to follow the wall clock, and its early end repeats no effect.
- **Cost:** Downtime no longer counts, so keys last longer. One write of the meta record per minute. It needs format 7.
- **Regression:** At first only other commits saved the clock, so a crash discarded all idle time before it, and
  `TestResultOfKeyedCallOutlastsRetentionAndPowerLoss` failed. An idle instance now commits every 15 minutes while anything awaits GC.
- **Test:** `TestClockStepNeitherExpiresKeyNorStopsCollection`.
