# After a restart of all its nodes, an instance waited until its database had been read

**Found by** the model tester `disks`.

**Symptom.** With one node and 4,000 MiB, the first commit followed a start after 1.5 to 5.5 s, instead of 0.06 to 0.32 s with 0579392, on busy cores.

**Cause.** The [fix of A1](a1-stale-page-destroys-replicas.md) verified each replica once per start.

**Fix.** A replica of over 32 MiB saves its pages' checksums with each sync. After the replay, their XOR must equal the checksum of the position, so the table needs no sync. Every read is then compared
with it, and the verification continues in the background. Without a matching table, or after a snapshot or a failure, the whole file is still read first. The script's leader read 34 of 400 MiB before its first commit.

**Cost.** A large replica with a stale page can lead until it reads or verifies that page.

**Test.** `TestLargeReplicaStartsFromSavedChecksums`.
