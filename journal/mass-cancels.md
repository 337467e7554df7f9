# 400,000 cancels at once

## Problem

A goroutine per call runs `Node.Cancel`, `WaitCancel` and `WaitAt`, at three nodes, beside 170 fresh calls a second. The targets are 30 s, 1 GiB per node, and a fresh p99 of 500 ms.
[Fair queues](fair-queues.md) had reached 59 s, 1.45 GiB and 1.2 s. All figures here are from six nodes and their clients on three cores of a busy machine, with tmpfs. Those cores are 85 to 93% busy.

## Attempts

| Variant | Duration, s | CPU of the nodes, s | Peak RSS of the leader; a follower, MiB | Fresh call p99, ms | Fresh cancel p99, ms |
|---|---|---|---|---|---|
| Before, two runs | 78; 68 | 193; 174 | 1,829; 1,298 and 1,923; 1,344 | 625; 749 | 1,703; 1,917 |
| Four changes, below. Kept | 71; 61 | 173; 149 | 1,807; 1,218 and 1,926; 1,251 | 439; 411 | 1,122; 925 |
| Those, and four times the cancel windows | 53 | 122 | 1,279; 1,159 | 1,146 | 5,481 |

The first run of the second row and the last row began with up to 16,000 submissions still open, and the last shared its cores with tests. Another run of the second row, beside builds
and with 50,000 open, took 86 s at a p99 of 994 ms. The wider windows trade the one target that is met for two that they still miss, so they were not kept.

The changes were measured only together. The shares are from a profile of the first run.

| Change | It addresses |
|---|---|
| Forwarded frames of a burst travel in batches | A follower spent 22% of its CPU time in one system call per frame, and 8% afterwards |
| A cancelled outcome answers the wait for its result | One request in three |
| A cancel waits for its window before it builds its request | 23 MiB of heap per 50,000 waiting cancels, and three stack frames for the collector to scan |
| The draft keeps the evicted call that it has read | A second read, 8% of the caller's writer |

100,000 parents that end within 20 s took 38 s afterwards, with 816 MiB at the leader and a fresh p99 of 218 ms, in one run.

## Why two targets are missed

**Time.** 30 s on three cores allow 225 µs per cancel for everything, clients included. The caller's writer alone needs about 100 µs, and the callee's 60. The profile is flat: restoring the evicted
record costs a sixth of the caller's writer and a third of the callee's, and the commit a third of the caller's. With more cores, that writer still needs about 40 s on this machine.
The next step is to cancel an evicted record without restoring it, which would save one of the caller's two writes.

**Memory.** The application's 133,000 waiting goroutines per node hold 570 to 660 MiB of stacks and about 100 MiB of heap. The collector counts stacks, so it allows 440 to 820 MiB of heap.
Cancels in transactions of 100 took 943 MiB for all six nodes together.
