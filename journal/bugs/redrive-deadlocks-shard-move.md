# A re-drive that waited for a refund deadlocked a shard move

- **Found by:** the model tester `records`.
- **Symptom:** The refund did not commit and the shard was not released.
- **Cause:** `traceRunForDrain` ignored the compensation for which a re-drive waits.
- **Fix:** A trace follows every wait of a re-drive: for a compensation, for one that was submitted to another instance, for a cancelled child, and
  for `OnAbort`.
- **Cost and limits:** A trace that reaches a waiting re-drive reads the steps of its failed run. The edges to submitted compensations and cancelled
  children have no test of their own.
- **Test:** `TestOldOwnerAcceptsCompensationThatRedriveWaitsFor`.
  That and `testdata/bugs/shards/redrive-deadlocks-shard-move` failed without the fix.
