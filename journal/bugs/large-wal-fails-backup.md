# A backup reported a healthy WAL index as damaged

**Found by** a model tester (`storage/large-wal-fails-backup`). [The checks of the WAL index](../wal-index-checks.md) had introduced it, and no release has it.

**Symptom.** While a leader's WAL exceeded 32 MiB, `backup`, `sql` and `status` failed with "the WAL index (the -shm file) is damaged: it has page 0 for frame 4063".

**Cause.** A `Reader` compares the header of every frame with the index. SQLite maps only the regions of the index that it searches, and an unmapped region read as page 0. Every test had a WAL of one region.

**Fix.** The comparison maps the region that it needs. Skipping such a region would have left its frames' page numbers unchecked, and a damaged one sizes a table.

**Test.** `TestReaderAcceptsWALIndexWithUnmappedRegions`, which also damages the second region.
