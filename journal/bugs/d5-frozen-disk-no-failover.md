# D5: an idle leader with a frozen disk never failed over

**Found by** the model tester `connectors`.

**Symptom.** No call finished during an `fsfreeze`.

**Cause.** Only a write of the log revealed a stalled disk, and the writer blocked in the WAL before that.

**Fix.** While any operation of the database runs and the log has been idle for a tick, the tick writes a record.

**Cost.** Up to two small syncs a second during long functions or Views.

**Test.** `TestReplicaIsInUseDuringEveryWriteOfItsLeader`, `TestDiskThatStallsUnderLargeTransactionLosesLeadership`.
