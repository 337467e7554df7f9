# A restore left a sent call pending

**Found by** a model tester.

**Symptom.** PostgreSQL was restored to a time at which a call was running, with no batch since. The row stayed `pending`.

**Cause.** Only the batch number revealed a restore, and a delivery does not advance it.

**Fix.** A scan puts each pending row in doubt that neither the outbox nor the kernel has. It replaces the statement that sent all of the kernel's ids at once.
A cancel of a row in doubt now reaches the kernel too.

**Cost.** A scan of the primary key at each start of the relay or of PostgreSQL, and otherwise for at most 1% of the time.

**Test.** `TestRestoreAfterLatestBatchLeavesNoCallPending`.
