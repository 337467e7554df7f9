# A shorter path for a small commit

## Problem

At ef0ba57, `sparse` used twice its floor's CPU, and `dense` about 1.5 times its roofline. The plan was to take the kernel's short-lived records
out of the B-trees, and to remove statements and page copies from a small commit. This entry continues [the mapped WAL](mapped-wal.md).

Shares are those of `perf` samples on four cores of a shared machine, one run per build, with `capacity --rate-factor 1` and `dense --instances 4`.
They repeat within about 0.2 points. Pairs ran at the same time on the same cores.

## What a commit does

| | `sparse`, per commit | `dense`, per commit of 55 to 70 calls |
|---|---|---|
| The kernel's statements | `BEGIN`, a record, the commit's row, `COMMIT` | The same with two or three packs, and two per function for its savepoint |
| WAL frames | 2.1: one of the kernel, 0.8 of the service, 0.3 for splits and the free list | 30: 10 of the service, 14 of packs and rows, 6 interior pages and others |
| Changed bytes | 1,000 to 1,200 | 88,000 |

The statements were counted from the code, the rest with temporary counters. A small commit already wrote a single page of the kernel's.

| Share of the CPU, % | `capacity` | `dense` |
|---|---|---|
| `COMMIT` in SQLite, with the frames' checksums | 3.8 | 3.9 |
| Writing and truncating the WAL | 2.3 | 1.6 |
| Encoding and inserting the kernel's records | 2.2 | 3.8 |
| The service's inserts | 2.1 | 5.2 |
| `BEGIN` and savepoints | 1.8 | 2.1 |
| Applying at two followers | 1.0 | 4.4 |
| The diff | 0.7 | 2.3 |
| GC, checkpoints and syncs of the databases | 1.1 | 8.7, or 4.4 on a quieter disk |
| **Storage** | **14.9** | **32**, or 29 |

So `sparse` would miss its target even if storage cost nothing, and no part of storage is large.

## Kept

| Change | Measure | Before | After |
|---|---|---|---|
| The WAL is extended with written zeros (9a71506) | Its share in `capacity` | 2.3% | 1.0% |
| A reused page is encoded against zeros (9a4b8e7) | Changed bytes per commit in `sparse`, in one pair at about one commit per call | 4,499 | 3,396 |
| | Commits of over 4 KiB, which are compressed | 43% | 27% |
| | CPU per call in that pair, µs | 3,327 | 3,238 |
| Larger writes use the mapping too (bcde1ee) | The WAL's share in `dense` | 1.6% | 1.0% |

**The extension.** Each rotation of the log truncates the WAL, every 3 to 4 s in `sparse`, so most frames go to new pages of the cache. A fault in a hole
allocates one page, whereas a write allocates a large folio, which one fault then maps. A C program filled and truncated 4 MiB on ext4 under Linux 7.3:

| Method | Extending, µs | Populating | Truncating and syncing |
|---|---|---|---|
| `ftruncate` | 107 | 7,353 | 2,693 |
| The same with `MADV_HUGEPAGE` | 104 | 5,934 | 2,321 |
| Writes of 64; 128; 512 KiB | 1,403; 1,319; 1,163 | 535; 441; 377 | 494; 506; 410 |
| No truncation, and a sync of the header only | 10 | 581 | 84 |

The last row needs a ranged sync in every file system, and leaves 4 MiB per leader to the kernel's writeback. It was not built. File systems without large
folios were not measured. On a tmpfs with 1 MiB free, a leader accepted 183 commits, refused 2,817 with `disk_full`, and kept exactly the accepted ones.

**Reused pages.** SQLite zeroes a free page when it reuses it, so the diff held the zeros. I expected fewer bytes on the network, and got none: those commits
were the ones that exceeded 4 KiB, and compression had removed the zeros. The gain is the compression, and the followers' read of the page.

## Rejected

| Variant | Result |
|---|---|
| The kernel's records in the log only | Not built. The profile bounds the gain at about 6% of `capacity`: the inserts, one page in two, and the third commit's transaction. Retention still stores each record once, which packs already do in `dense`. It needs new formats of the log, snapshots and backups. |
| One row for all records of a small commit | Not built. It saves one warm statement, 0.3 to 0.8%, before the cost of indexing the rows. Throwaway builds of this and the previous variant did not complete the benchmark, so neither bound is measured. |
| A running statement keeps the leader's read transaction open between commits | `BEGIN` fell from 1.8 to 1.3%, but three pairs showed nothing: 4,245, 4,438, 4,174 µs against 4,222, 4,430, 4,208. It must end before each `DROP`, rollback and checkpoint. |
| A checkpoint after 64 commits, for a short WAL | The WAL and checkpoints fell from 2.6 to 2.1%. The extension gains more. |
| `secure_delete` during GC, so that freed pages have no diff | 2,531 against 2,419 changed bytes per commit, and 3,182 against 3,178 µs |
| Segments of 8,192 writes, so that fewer packs land among older ones | 0.6 points of the profile of `dense`. Four pairs: 180, 150, 140, 128 µs against 180, 150, 129, 129. `Open` would read four times as much. |

## What to try next

- **A page cache that starts small.** With 1 MiB instead of 16, `dense` took 104, 93, 88 µs against 104, 95, 89, and its largest process 104 MiB against
  128 to 135. `sparse` took 3,482 and 3,026 µs against 3,538 and 3,065. New pages then reuse warm memory, and SQLite's scan of the cache after a rebalance, 1% of
  `dense`, is short. [This is now built](page-cache-target.md).
- **Shorter records.** A call keeps 317 bytes besides its request, and its closed form repeats most fields of the open one. Halving that removes about a tenth of the pages
  of `dense` on all three replicas, and needs a new format.
