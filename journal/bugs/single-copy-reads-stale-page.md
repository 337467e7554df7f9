# A single copy returned the content of a stale page

**Found by** reading. The model tester `remaining` reproduced it.

**Symptom.** After a lost write and a restart, a read returned a value that a confirmed commit had replaced.

**Cause.** The old page has a valid checksum of its own, and the checksums of the written pages were only in memory.

**Fix.** They are saved in `PATH-checksums` at each restart of the WAL and at a clean close. The table names the state that it describes: the WAL's salt, or the seal's change counter and a digest in page 1.
After a restore, another program's checkpoint or a torn save it is ignored, so it cannot condemn an intact file. `callkernel adopt` removes it.

**Rejected.** Reading the whole file at `Open` needs a checksum of the whole database, and delays each start.

**Limit.** The table was not synced at first, and did not outlast another program's write: see [the later fix](ignored-checksums-hide-stale-page.md).

**Cost.** 1 MiB of disk per GiB, and a write of the changed blocks per checkpoint.

**Tests.** `TestSingleCopyDetectsLostWriteAfterRestart`, `TestSingleCopyIgnoresChecksumsOfAnotherState`.
