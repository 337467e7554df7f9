# A step of the clock deleted idempotency keys

- **Found by:** the model tester `single-copy`.
- **Symptom:** The clock was 25 hours ahead for five commits, and a resubmission charged again.
- **Cause:** Keys and failed calls expired by the wall clock.
- **Fix:** They expire by a stored clock that counts only monotonic time, also across restarts and failovers. Putting `Retention` on that clock too
  was tried and dropped: the existing tests expect it to follow the wall clock, and its early end repeats no effect.
- **Cost:** Downtime, and the idle time before a crash, no longer count, so keys last longer. One write of the meta record per minute. It needs
  format 7.
- **Test:** `TestClockStepNeitherExpiresKeyNorStopsCollection`.
