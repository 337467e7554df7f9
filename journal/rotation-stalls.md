# The tails of `dense` and `capacity`

## Problem

`dense` had a p99 of 65 to 72 ms around a median of 25, and `capacity` varied by a factor of five. The stalls had been blamed on the host.

## Method

A temporary build recorded the start and duration of each call, log write, rotation, database sync, checkpoint, apply, sweep of records and pause of Go's collector,
in all processes. I compared the p99 of each 250 ms with those events, and counted how many of each kind overlap the slowest 2% of the calls. All runs had a quiet
virtual machine with one disk: `dense` on 8 cores, and `capacity` on 4 at a fixed 2,020 calls a second per core.

**The stalls were ours.** All nodes rotated their logs at the same time, every 2 s.

| At ef0ba57 | p99 between rotations, ms | During them |
|---|---|---|
| `dense` | 35 to 47 | 62 to 91. A database's sync took 116 ms on average, and the log's writes queued behind it |
| `capacity` | 39 to 57 | 58 to 78 |
| `capacity` on tmpfs | 27 to 40 | 43 to 70, so the CPU of a rotation matters as well as its I/O |

Flow control is not involved: no call entered the backlog in either benchmark after the warm-up.

## Options

Cells are thousand calls a second and the p99 in ms, in `dense`.

| Variant | Runs | |
|---|---|---|
| ef0ba57 | 66, 77; 78, 70 | |
| No sync of databases, as a bound | 75, 53 | |
| Each database syncs at a random time within 1.25 s of the rotation | 77, 66; 77, 64 | One sync of 10 MB is a stall by itself |
| **Writeback of each file about every 250 ms, after a random delay** | 75, 50; 80, 51 | 15% more write requests |

An earlier writeback after each 512 KiB had lost throughput ([dense CPU](dense-cpu.md)). This one waits 50 to 250 ms after 1 MiB, so adjacent pages still merge, and the three
copies of a database are not written at once.

Writeback does nothing for the CPU of a rotation: a truncation of the WAL, which is then allocated again, three syncs, and the entries that the new file repeats. So
rotations are now 5 to 10 s apart, at random. **The cost** is a larger log, on disk and in memory, at rates between 0.4 and 30 MB/s of log. Its bound is the same.
The files also grow for longer, so the zeros that extend one are now part of the batch's direct write.

Three alternating runs of one build with switches, at e5a1613:

| Variant | `dense` | `capacity`, p50 and p99 in ms |
|---|---|---|
| Before | 70, 85; 65, 71; 64, 80 | 36, 84; 36, 81; 28, 68 |
| Writeback and rarer rotations | | 36, 72; 39, 80; 25, 50 |
| + direct growth | 75, 50; 67, 52; 72, 52 | 26, 53; 34, 72; 25, 49 |

The median of `capacity` moves between 25 and 36 ms with the host's speed, whatever the variant, because the cores are 95% busy. The ratio of p99 to median fell from 2.2–2.4 to
2.0–2.1. The gain of direct growth alone is within that noise; it stays because it needs no page cache and no blocking sync.

## The search of `capacity`

It bisected in short rounds and never returned above a failed rate. A short round either contained a rotation or did not. Now all rounds have the full length, and two of
three decide each rate. Longer contention of the host still lowers the result.

Two rates gave about 1 ms of CPU per commit and 180 µs per further call, at ef0ba57. With a commit every 10 ms, which a p99 of 50 ms needs, six nodes spend 60% of their core on the first.
Half of the floor's capacity would need about 0.4 ms per commit.

## What did not help

| Variant | Result |
|---|---|
| Two further passes over inputs and jobs in a busy batch, each after a yield | `dense`: 75, 51; 71, 53; 73, 50, against the last row above. That is 3% more calls and the same tail, for a second order of inputs and jobs within a transaction |
| No batch delay | `capacity`: a p99 of 79 ms instead of 62, and of 59 instead of 37 at half the rate |
| Smaller stack frames in the decoder | A new goroutine outgrows 4 KiB while it decodes its response, which is 2.5% of `capacity`. With 350 bytes less it did so three frames later. A fit to this benchmark's own frames would gain nothing in a service |
| Decoding after the wait has returned | Not possible: a long handler suspends on the mismatch that the decoding reports |

## One copy

`dense --replicas 1` costs about a fifth more CPU than at 79e4adc. `OpenNode` is not the cause. Four builds at the same time, on tmpfs, in µs per call:

| 79e4adc | b70e4a4, on `Open` | Now | Now, with `Wait` on one kernel instead of `GetKernel` and `WaitAt` |
|---|---|---|---|
| 64; 61; 69 | 76; 82; 89 | 76; 76; 84 | 85; 71; 79 |

By two simultaneous profiles, 14 µs were added: the protocol 2.8 (records are no longer recycled), page checksums and file I/O about 2, JSON and the envelope 1.7, the engine 1.4,
Go's scheduler 1.3, its collector 1.3, the benchmark 0.9, the node and its connections 0.7, and a rest in smaller parts. Within SQLite, `pcache1TruncateUnsafe` takes 1.4, which the
earlier page cache of our own avoided. The checkpoint, 2.4 µs, also ran beside the writer then.

## Writeback in slices

With commits 17 ms apart, `capacity` had a mean commit of 6.3 ms on the disk against 3.0 on tmpfs. The early writeback was most of the disk's requests: about 3,400 a second of 9 KB,
beside 2,300 writes of the log. Pages of short-lived records are scattered, and were written every 0.8 s although GC freed them after 2.

A file now tracks its written pages. `Sync` passes them to the disk in slices of 64 and waits for each, so a write of the log queues behind 256 KiB at most.
Only 8 MiB of distinct pages start that earlier. A call that waits consumes the error of a lost write, so the file keeps it for the next `Sync`.

| Four cores of a benchmark machine, two or three runs of three rounds each | Before | After |
|---|---|---|
| Requests of the writeback a second, at 3,000 and at 2,500 calls a second per core, on a shared machine | 3,430 | 1,630 |
| 2,000 calls a second per core: mean commit and p99, ms | 7.5, 96 | 4.6, 64 |
| 2,500 | 10.8, 122 | 5.3, 74 |
| 3,000 | 8.7, 113 | 7.4, 93 |
| `dense` on 8 cores: thousand calls a second, p99 in ms | 64, 62; 60, 65 | 56, 73; 53, 74; 67, 63 |

The host was contended in some runs, so only the first rows are beyond the noise. The remaining requests are free pages that the application's tables have not yet taken over.
