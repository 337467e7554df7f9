# C3: a deposed leader denied a committed cancel

**Found by** the model tester `history`.

**Symptom.** `WaitCancel` at a partitioned leader returned `unknown_call` for a cancel that its successor had committed.

**Cause.** A read of a final call skipped the confirmation of leadership, but such a call still gains cancel requests and a re-drive.

**Fix.** `hasImmutableAnswer` skips it only if the answer cannot change.

**Cost.** `GetStatus` of a failed or cancelled call takes one round trip to a follower.

**Test.** `TestPartitionedLeaderDeniesNeitherCancelNorRedrive`.
