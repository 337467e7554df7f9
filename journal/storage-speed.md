# Speed of the storage path

## Problem

At `baseline` a commit made two writes per page, six lock calls and an `fsync`. With the writes merged, SQLite
and the store still had about 30% of the CPU of `bench dense`.

The disk's own cost, as µs of CPU per write and sync from a C program (ext4 without a journal, range of 3 runs):

| | 12 KiB | 256 KiB | 4 MiB |
|---|---|---|---|
| Append in 2 KiB writes, `fsync` | 122–176 | 599–614 | 7,023–8,763 |
| Overwrite in 2 KiB writes, `fsync` | 64–77 | 333–393 | 4,117–5,516 |
| Overwrite in writes of up to 128 KiB, `fdatasync` | 48–74 | 80–125 | 690–2,033 |
| Overwrite with `O_DIRECT`, `fdatasync` | 61–68 | 61–70 | 248–282 |

Small commits therefore need overwrites, and large ones need large writes. `O_DIRECT` was not built: by these
figures it would save about 1 µs per call, and readers and checkpoints would lose the cache.

## Method

Commit 8414caa selects each variant with `CALLKERNEL_EXPERIMENT`. Alternating runs on an idle 32-core AMD EPYC
machine drifted by more than most gains: the complete new path took 104, 136 and 99 µs per call against 110, 99 and 110.
So the tables come from variants that ran at the same time on the same 8 cores of a busy machine. Each position in a cell
is one such round. They compare CPU per call, not throughput. Dense used 2 instances per variant. No run had a violation.

## Each change alone

| Change | Dense, µs | Latency, µs | Kept |
|---|---|---|---|
| None | 111, 113, 113 | 1474, 1321, 1490 | |
| Merged WAL writes | 101, 108, 109 | 1433, 1300, 1476 | Yes |
| Merged checkpoint writes | 108, 108, 108 | | Yes |
| `fdatasync` | 112, 113, 107 | 1492, 1305, 1487 | Yes, for file systems with a journal; no gain here |
| Own page cache | 103, 109, 106 | 1457, 1312, 1462 | Yes |
| Padding for a row's growth | 111, 106, 107 | 1474, 1325, 1480 | Yes |
| Sweep without a subquery | 104, 111, 114 | | Yes; within noise |
| Sweep one segment later | 106, 111, 114 | | Yes; within noise |
| No savepoint for the first function | | 1424, 1287, 1454 | Yes |
| Two lock calls in place of six | | 1446, 1283, 1467 | No: 2% does not justify changing SQLite's locking |
| All | 102, 108, 101 | 1407, 1239, 1398 | |

On the idle machine, all changes took `sparse` from 1860, 1899, 1805 to 1745, 1836, 1739 µs (the first new run had
a p99 of 236 ms, the other five 14 to 20), and the p50 of `latency` from 1.47, 1.50, 1.26 to 1.33, 1.42, 1.15 ms.

- **A zero-filled WAL** matters until the file has its full size. The first 700 one-row commits took 105, 109,
  110 µs of CPU with it, and 182, 191, 240 without.
- **Large payloads.** An echo of 4 MiB took 153, 146, 164 ms of CPU before, 126, 139, 144 with chunked rows alone,
  and 87, 87, 100 with everything. Merged writes alone took another series from 141, 140, 162 to 100, 107, 114. For
  64 KiB everything gave 3.6, 3.9, 4.1 to 3.2, 3.4, 3.7 ms. Each payload still passes through the WAL and the checkpoint.
- **The page cache** is the closest decision, since it applies to the whole process. A rebalance gives a page a
  huge temporary number, after which the library's cache visits every page at the commit: 2.2% of dense. Four more
  dense rounds gave 95, 133, 118, 107 without it and 89, 114, 108, 110 with it, so it gains about 6% alone and
  nothing measurable on top of the rest. It stays for two other results: peak RSS falls from 59 to 45 MiB, and 256
  concurrent Views fall from 28, 20, 27 to 19, 19, 20 µs, because connections no longer share a mutex.
- **A database 60 times its cache** gained nothing: 93, 95, 118 µs before and 101, 89, 113 after. Its p99 was worse
  in all three rounds (43, 59, 95 against 116, 71, 203 ms), with three variants on one busy disk.
  Alternating runs gave a p99 of 63, 74, 70 against 98, 84, 68 ms. The cause is not known.

## Rejected

Each is added to the complete path, which took 106, 112, 95 µs in the same rounds.

| Variant | Dense, µs | Reason |
|---|---|---|
| Statements of 32 rows | 103, 104, 98 | Packs gain more (storage-layout.md) |
| Pipelined sync, as an upper bound that does not wait for durability | 103, 105, 97 | No clear gain in CPU. On the idle machine it reached 78, 70, 78 thousand calls/s, and the unrelated variant before it 80, 71, 79. |
| Checkpoints on a second connection | 108, 108, 100 | No gain, and 11 to 36% more CPU for 4 MiB. It halved the mean wait of a short call beside 4 MiB calls, but not the p99. |
| WAL of 16 MiB | 104, 100, 99 | Within noise, and each checkpoint stalls longer |
| Pages of 16 KiB | 103, 107, 99 | Within noise; small commits write four times as much. Pages of 2 KiB changed nothing in `latency`. |
| No savepoints, as an upper bound | 99, 97, 93 | Every declined card would rerun its whole batch |

`fdatasync` as a raw system call, hidden from Go's scheduler, changed neither `latency` nor `sparse`.

## Wrong guesses

- I expected the file layer to decide the cost of an unbatched call. All changes together gained 5% there.
- The first write buffer kept a rolled-back transaction's frames, which it could later have written over another
  program's commit. It is now emptied with the write lock.
- Replacing the cache's `xInit` left a mutex unset that SQLite still uses for scratch pages. The race detector
  found it in another package's tests.

## A second attempt at `dense`

At b255c9a storage had 34% of the CPU: the service's inserts and their savepoints 11%, `Store.Save` 9%, commits 8% and checkpoints 6%.
The aim was to halve that. No variant came near. Each cell is the variant's CPU per call over that of an unchanged
build, which ran at the same time on four other cores; the two swapped cores in each round.

| Variant | Four rounds | Reason |
|---|---|---|
| No savepoints, as a bound | 0.94, 0.93, 0.97, 0.95 | One function's ordinary error would run the others again, rarely and only under load |
| A closed pack does not repeat the request, as a bound | 0.99, 0.96, 0.96, 0.99 | Kept later, for its bytes (storage-layout.md) |
| A checkpoint at 3,000 pages | 1.00, 1.02, 0.99, 0.94 | Within noise; 2% in runs that shared their cores |
| A direct-mapped table in front of the page cache's map | 1.07, 1.04, 1.00, 1.01 | No gain |

Pages of 8 KiB, segments of 8,192 writes and the sync thread for every commit gained nothing in two rounds on shared cores. All of libc's
`malloc` and `free` take 1.2% of the profile, and the allocation of a `Tx` 0.4%.

Of 801 frames in one WAL, 222 were the service's rows, 311 closed packs, 135 open packs, and 100 interior pages or page 1. About 115 of
the closed packs' frames rewrite a page, because calls finish out of order and SQLite then rebalances.
