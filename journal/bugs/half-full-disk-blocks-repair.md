# A replica on a half-full disk was never repaired

**Found by** a model tester (`storage/half-full-disk-blocks-repair`).

**Symptom.** A follower with one damaged page, or after a long outage, got a snapshot every 11 s for ever. Each filled its volume, and `status` did not name the cause.

**Cause.** The snapshot is written beside the database, which stayed until the snapshot was verified.

**Fix.** After `disk_full` during a snapshot that the replica needs, it logs that it has no data and deletes the database. If the next snapshot fails too, the replica's problem has that error.
Overwriting the file in place would give the same copy up, also when there is space for both.

**Cost.** On such a disk, the damaged or outdated file is no longer a last resort if the other replicas are lost during the transfer.

**Test.** `TestOutdatedDatabaseMakesSpaceForItsSnapshot`. A quarter of the seeds of the simulation of groups have disks with space for one copy.
