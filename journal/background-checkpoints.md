# Background checkpoints

## Problem

The writer made each checkpoint itself: a sync of the WAL, up to 1,000 page copies and a sync of a growing file. On one-core
hosts of the fleet that stalled it for 13 ms at the median and 103 ms at p99, once in 4 s, so about 2% of the calls met a stall.
Checkpoints at four times the length made the p99 worse (211 to 467 ms). Every 4 MiB payload also caused one.

## Options

- **The writer copies, and another thread syncs.** It keeps merged writes, but has to publish a checkpoint's progress by writing to
  SQLite's WAL index. Not built.
- **A second connection makes passive checkpoints.** Chosen, because SQLite's own rules decide when the WAL may restart. A passive
  checkpoint that a commit overtakes does not sync, so the copier syncs, and repeats up to four times. A mostly idle writer then never
  copies. A busy one copies the remainder, at most a quarter of the threshold.
- **The same with merged writes.** SQLite publishes a partial checkpoint without a call that can fail, so the error of the last merged
  write would be lost, and readers would see stale pages. Measured as a bound only.

## Measurements

`dense` with two instances per variant, all at the same time on the same 8 cores, in three rounds:

| Variant | CPU µs per call | Thousand calls/s |
|---|---|---|
| The writer checkpoints | 77.3; 75.8; 79.6 | 20.3; 19.9; 19.9 |
| Background (b255c9a) | 76.2; 76.4; 77.8 | 21.7; 20.7; 21.3 |
| + merged writes | 76.4; 73.9; 77.4 | 21.2; 21.4; 21.1 |
| + a threshold of 3,000 pages | 74.2; 72.8; 75.3 | 21.8; 21.3; 22.0 |

Alternating runs of b255c9a's parent and b255c9a, on 8 cores of an idle machine:

| | Before | After |
|---|---|---|
| `dense`, thousand calls/s | 91; 103; 112 | 98; 103; 94 |
| `dense`, p99 ms | 48; 40; 37 | 37; 37; 39 |
| `latency`, p50 over its floor | 1.38; 1.33; 1.41 | 1.44; 1.49; 1.44 |
| Short call beside 4 MiB echoes, p50 ms | 70; 59; 51 | 36; 32; 31 |
| 4 MiB echo, CPU ms | 82; 74; 64 | 93; 95; 94 |

So the gain in `dense` is not confirmed: that machine drifts by more. The loss in `latency` did not appear in six simultaneous
pairs, which differed by -1 to 3%. The last row is real, and is the price of unmerged writes.

On 20 one-core hosts, writer stalls over 1 ms fell from 2,518 (p90 14 ms) to 754 (p90 7 ms) per run. The p99 of calls did not
change (87 ms against 82 and 106), because pauses of the whole virtual machine dominate it.

## What failed

- storage-speed.md had rejected this design for gaining no CPU. It still gains none. Its purpose is the stall.
- The checkpoint that ends a pause of Views first became passive too. A running commit then overtook it, the pause was wasted, and
  `TestWALStaysBoundedUnderOverlappingViews` failed under the race detector. It now waits for the write lock.

## Coverage

The simulator's VFS allows one connection, so there the writer makes every checkpoint, with the code that copies the remainder in
production. `copier_test.go`, `powerloss_test.go` and the process testbed cover the copier.

The copier was later removed, and rebuilt under the simulator for large commits only: see [storage isolation](storage-isolation.md).

The background copy served only single copies, and was deleted with [their commit path](one-commit-path.md).
