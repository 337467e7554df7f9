# A damaged WAL index erased a confirmed commit on every replica

**Found by** a model tester (`storage/damaged-wal-index-loses-commit`).

**Symptom.** One block of a leader's `-shm` file became zeros. Views returned the balance from before a confirmed payout, and the next update replicated a value computed from it.

**Cause.** SQLite missed the frame in its hash table and read the database file. That page matched its own checksum, and the table of the file's checksums. A checkpoint could omit frames in the same way.

**Fix.** The leader keeps the page of each frame in memory (`pagefile.FrameTable`). It compares every page read, the start of every snapshot and every complete checkpoint with that, and fails with
`storage_failed`, after which the log repairs the replica. See [the design and its cost](../wal-index-checks.md).

**Test.** `TestDamagedWALIndexGivesNoEarlierVersion`, `TestDamagedWALIndexHidesNoFrameOfTheOpenTransaction`, and the randomized `TestRandomDamageToWALIndexLosesNoCommit`.
