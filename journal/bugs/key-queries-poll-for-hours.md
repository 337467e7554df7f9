# A new owner asked its former owner five times a second, for hours

**Found by** seed 1402 of `faults` at 3b40229a, which exceeded its limit of events. It is a regression of a6b544bf.

**Cause.** The interval of the queries followed `IdempotencyKeyRetention`, 1.9 s in that seed. A key does not expire before its call, whose `Retention` was an hour.

**Fix.** The interval follows the longer of the two.

**Cost.** A former owner whose keys expired early stays needed for up to a sixteenth of `Retention`, and at most 10 minutes.

**Test.** `TestKeyQueryIntervalFollowsLongerRetention` and that seed, which both fail without the fix.
