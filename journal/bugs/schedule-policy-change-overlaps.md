# Two ticks ran at once after a change to QueueOverlap

- **Found by:** the model tester `clients`.
- **Symptom:** A deploy from `SkipOverlap` to `QueueOverlap` started a second tick beside the open one.
- **Cause:** The queue is an ordering key, which the open call lacked.
- **Fix:** The next tick is not fired while the latest one is open and has no ordering key. An ordering key for `SkipOverlap` would not have covered
  stored calls, and would have let a failing hook block the schedule.
- **Cost:** Ticks that are due during that one wait count as missed.
- **Test:** `TestQueuedTickWaitsForTheTickOfAnEarlierPolicy`.
