# A SELECT after a crash made another program's earlier write look like damage

**Found by** the model tester `single-copy`.

**Symptom.** `Open` failed with `corrupt`.

**Cause.** The reader checkpointed that program's frames, which get checksums only in the kernel's checkpoint.

**Fix.** The first commit after another program's empties the WAL. A [later fix](reader-after-crash-before-commit-fails-open.md) covers a crash before that.

**Cost.** One checkpoint after each such commit.

**Test.** `TestAdoptedWriteSurvivesReaderAfterCrash`.
