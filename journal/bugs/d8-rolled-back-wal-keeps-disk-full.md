# D8: a failed transaction kept the disk full

**Found by** the model tester `storage`.

**Symptom.** The WAL kept 40 MiB of discarded frames, also after a restart.

**Cause.** Only a checkpoint truncated it, and that needed space for the database to grow.

**Fix.** A rollback truncates the WAL after its committed frames, and so does a checkpoint or a merge that lacks space.

**Cost.** None.

**Test.** `TestRollbackOnFullDiskFreesItsSpace`, `TestOpenOnFullDiskFreesSpaceOfDiscardedFrames`.
