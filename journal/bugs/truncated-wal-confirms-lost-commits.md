# A single copy confirmed commits into a truncated WAL

**Found by** a model tester. After `truncate -s 0 FILE-wal`, 20 later commits were confirmed, and all were missing after a kill.

**Cause.** The check before each commit detected only another file at the path. The later frames followed a header of zeros, so the next `Open` took the WAL for empty.

**Fix.** Each commit of a single copy first reads the WAL's header. Without one, the kernel stops with `ErrSyncFailed`. A check of the size would not suffice, since a write that races with the truncation extends the file again.

**Costs and limits.** One read of 32 bytes per commit. The commits that the truncation has destroyed stay lost. A [later fix](wal-truncated-to-header-loses-commits.md) detects a truncation that keeps the header. The guarantees assume no such writer.

**Tests.** `TestEmptiedWALStopsWriter` and `testdata/bugs/storage/truncated-wal-confirms-lost-commits`, both seen failing without the fix.
