# D17: a nested transaction beside open rows was retried without a limit

**Found by** the model testers `review` and `reports`.

**Symptom.** A handler that began a transaction while `RETURNING` rows were open ran twice a second for ever.

**Cause.** `SAVEPOINT` returns `SQLITE_BUSY` there, which counted as another program's lock.

**Fix.** An application's statement runs under the write lock, so its `SQLITE_BUSY` is its own failure.

**Cost.** None.

**Test.** `TestSavepointBesideRunningWriteFailsOnlyItsFunction`.
