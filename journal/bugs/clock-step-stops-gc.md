# A step of the clock stopped GC

- **Found by:** the model tester `single-copy`.
- **Symptom:** After the clock had been 30 days ahead, nothing was collected.
- **Cause:** The sweep waited for the oldest segment, whose end was in the future.
- **Fix:** When GC meets such a segment, it counts the retention of all ended segments from then on at the latest. Rewriting their times was
  rejected, since a brief backward step would then end their retention.
- **Cost:** The bound is not stored, so each restart begins it again.
- **Test:** `TestClockStepNeitherExpiresKeyNorStopsCollection`.
