# `archive --verify` missed the loss of the oldest segment

**Found by** a model tester.

**Symptom.** After the first segment of the older base copy was deleted, `--verify` exited with 0 and printed a later start, while `restore --at` reported an
incomplete archive.

**Cause.** The inventory found a missing segment only between two others, and dropped a base without its segments silently. It also missed the lost end of an
earlier history, and a damaged mark.

**Fix.** Each base and each mark must lie within a run of segments, and `--verify` reports a damaged mark.

**Test.** `TestInventoryReportsBaseWithoutItsFirstSegments`, `TestInventoryReportsLostEndOfEarlierHistory`, `TestInventoryReportsDamagedMark`, and the case
`archive/verify-misses-oldest-segment`.
