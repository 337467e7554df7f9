# A16: one shard had two owners in a partition

**Found by** the model tester `known`.

**Symptom.** A new instance and a new caller were cut off from the old owner and its caller. Both instances ran calls for one key.

**Cause.** An unreachable instance that no reachable peer had met was taken for one that had yet to start.

**Fix.** A claim waits for every listed instance of the service, unless that was drained or retired.

**Cost.** The keyed calls of a new service with listed shards wait until all its instances have started. `status` names the missing one.

**Remains.** An old owner that the new directory omits without a drain, and that no reachable peer has met, is unknown to the claimant.

**Test.** `TestFirstClaimWaitsForInstanceThatNobodyHasMet`.
