# A1: one stale page overwrote both intact replicas

**Found by** the model tester `storage`.

**Symptom.** A leader read an earlier version of one page and committed on it. Both followers then discarded their files for its snapshot.

**Cause.** An earlier version of a page matches its own checksum. The checksum of the whole database was first compared 10 minutes after a start, and a snapshot
replaced the old file before its verification.

**Fix.** `FinishRecovery` verifies the whole file once per start, in steps of 32 MiB between which entries are applied. It records each page's checksum, against
which every later read and every page of a snapshot is compared. The old file stays as `PATH-replaced` until the snapshot is verified.

A leader of 0579392 can still send such a commit. Its followers then keep `PATH-replaced`, but do not return to it by themselves. A stale page in a file that
another program has also edited is not detected.

The model tester `disks` found that a second snapshot after an unverified one needed space for three copies (`replaced-database-blocks-snapshot`). On a full
disk, one of the two earlier copies is now removed (`TestSecondSnapshotNeedsNoSpaceForThirdCopy`).

**Cost.** Each start reads every replica before it can run. Memory of 4 bytes per page. A sole voter with a damaged page stops at its start instead of 10
minutes later.

**Test.** `TestStalePageOfClosedReplicaPreventsTakeover`, `TestReplacedDatabaseIsKeptUntilSnapshotIsVerified`,
`TestLargeReplicaAppliesEntriesDuringItsVerification`.
