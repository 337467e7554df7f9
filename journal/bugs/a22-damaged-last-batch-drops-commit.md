# A22: a sole voter dropped a damaged last batch

**Found by** the model tester `known`.

**Symptom.** After a kill and one flipped bit, the node started without a confirmed row.

**Cause.** A restart proof that did not match was only cleared.

**Fix.** If the proof names a later batch and remains of one follow the log's end, the log is damaged. The refusal keeps the proof. After a reboot, or if
nothing of the batch remains, the log still looks torn or rolled back, unless [parity](rebooted-sole-voter-drops-last-batch.md) restores the batch.

**Cost.** None.

**Test.** `TestRestartProofTellsDamagedLastBatchFromTornOne`.
