# A restarted callee drained its backlog without pacing

**Found by** `TestBacklogDrainsWithinBounds/second_crash`: 1,128 deliveries per 1,000 calls, with a limit of 1,100.

**Cause.** A single copy without a restart proof now dials every peer that it knows. So all callers send their `Demand` within a few
milliseconds, where their dial backoffs used to spread them over a second. The drain was paced only after a fresh call, and none had arrived yet.
The congestion window doubled until up to 1,750 calls waited at one callee, against at most 450 in 0579392. The second crash lost those calls.

**Failed attempt.** Bisecting the one seed named 07d70a8, which only changes payload sizes. Comparing 20 seeds with the release showed the cause.

**Fix.** Until a method has had a fresh call, the first second of a drain of over 10 callers is paced. Over the seeds 0, 4, ... 76, the peak
is now 704 calls, and the deliveries are at most 1,015.

**Cost.** Seed 4 drains in 312 ms instead of 219 ms. 0579392 takes 857 ms.

**Open.** Seed 60 exceeds the p99 of fresh calls with and without the fix, as 2 of 40 seeds do in 0579392.

**Test.** `TestDrainOfManyCallersIsPacedBeforeFirstFreshCall`.
