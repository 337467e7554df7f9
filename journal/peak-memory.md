# Peak memory under load

## The problem

The largest process of `dense`, `latency` and `capacity` was 7 to 20% larger than at b445def9. A heap profile of `dense` shows why: 83% of the live heap are log entries, which a node
keeps until its databases are synced. Go's collector doubles that. A faster node keeps more, and SQLite's cache adds 16 MiB outside the heap.

## Changes

`dense` on four or five cores of a shared machine. Cells are the peak RSS in MiB, and µs of CPU per call.

| Change | Method | Before | After |
|---|---|---|---|
| [The page cache grows with its misses](page-cache-target.md#the-second-version) | Simultaneous, two instances, tmpfs | 241, 78; 244, 78 | 221, 75; 215, 77 |
| A young log file is rotated at 32 MiB instead of 64 | Simultaneous, two instances, disk | 216, 76; 202, 75; 203, 80 | 147, 75; 144, 74; 143, 77 |
| | Alternating, four instances, disk | 218, 82; 214, 77; 206, 74 | 159, 80; 155, 72; 157, 82 |
| The placeholder of large parts is static | 1 MiB of every process's live heap; not measured alone | | |

I had expected twice as many rotations to cost throughput or tail latency. The alternating runs made 38.0; 40.0; 42.5 thousand calls a second at a p99 of 51; 48; 47 ms before, and 38.6; 43.2; 39.0 at 51; 45; 51 after.
At that rate the background writeback has already written most pages. A follower that is behind still delays a rotation up to 64 MiB.

With the first and the last change, three alternating runs on a quiet machine:

| Peak RSS, MiB | b445def9 | After |
|---|---|---|
| `dense`, 8 cores | 283; 258; 256 | 251; 275; 273 |
| `sparse` | 70; 73; 71 | 67; 70; 67 |
| `latency` | 61; 59; 59 | 61; 61; 57 |

**`capacity` stays slightly above b445def9,** at 2.4 times its rate: 106 MiB at 3,024 calls a second per core against 100 at 1,243, in one run each with only the first change. Its files stay below 32 MiB.

## Scratch buffers

`capacity` and `latency` were still 4 to 5% above b445def9. I had expected entries again. But they were a third of a node's live heap in `capacity`, and reused buffers half. In `latency`, the process had 2.5 MiB
less anonymous memory than b445def9, and 2.8 MiB more of its executable, whose pages all processes share.

| Change | Live heap per node before it |
|---|---|
| The log's direct writes share one aligned buffer. A `sync.Pool` had kept one per processor, and grown each separately | 1.7 MB of 22 in `capacity`, and 8% of the allocated bytes. 0.9 MB of 9 in `latency` |
| The zeros that extend a log file have one buffer, instead of enlarging those of both batches | 0.7 MB in `latency`, of which half remains while a file grows |
| A follower's buffer fits its longest run of pages, instead of all its edits | 0.5 MB in `latency` |

| Peak RSS in MiB, alternating on a quiet machine | b445def9 | With the first change |
|---|---|---|
| `capacity` at 3,024 calls a second per core | 122; 138; 128 | 93; 106; 102 |
| `dense` | 275; 250; 270 | 201; 190; 190 |
| `latency` | 58; 56; 58 | 58; 54; 60 |

With all three changes, `latency` had 56; 57; 54; 55 MiB against 57; 59; 57; 57. With `--skip-floor` it had 60 to 63 in six runs, for which b445def9 was not measured.
A whole run of `capacity` compares different rates, since its search ends at the capacity of each version.

## Not built

Reading applied entries from the log's files instead of keeping them would remove most of the rest. But the entries are also ballast: with one copy, the collector takes 6.5% of `dense` instead of 1.7.
