# An interval between commits

## The problem

[The batch delay](batch-delay.md) began at a batch's first input, and so added to the duration of the previous commit. A slow commit therefore delayed the next one too, and an input
after an idle period waited for the whole delay. The first input also woke the writer, only for it to sleep.

## What the cores do

Six nodes per core keep it 90 to 96% busy at any rate from 1,000 calls a second up, whatever the interval. A process that waits longer for a core handles more events per wake-up,
so the CPU per call falls as the load rises: 870 µs at 1,000, 450 at 2,000, 310 at 3,000 and 240 at 4,000. A fit gives 105 µs per call, 500 per commit and 33 per context switch.

**I had expected the utilization to be the signal,** as in the prototype, whose interval grew from 55 to 75%. It only tells an idle host from a busy one. The time that commits spend in
queues still varies on a busy one.

## Fixed intervals

`capacity` on four cores of a quiet machine, with a prototype of early results. Cells are the median p99 in ms of 6 rounds on the disk, and of 12 on tmpfs.

| Calls a second per core | 6 ms | 10 | 12 | 14 | 16 | 18 | 20 |
|---|---|---|---|---|---|---|---|
| 1,000 | 41; 26 | 35; 27 | | | | | |
| 2,000 | | 59; 48 | | 57; 41 | | 50; 46 | |
| 3,000 | | | 102; 69 | | 74; 52 | | 98; 57 |
| 4,000 | | | | | 105; 87 | | 89; 66 |

The optimum is flat, and grows more slowly than the load.

## Rules

q is the mean commit minus twice the fastest, and n the mean number of inputs and jobs in a batch. Variants alternated in one run on a shared machine, on tmpfs. Cells are the median p99 in ms of 9 or 11 rounds.

| Interval | 2,500 a second per core, first series | Second | 3,000 |
|---|---|---|---|
| The best fixed one | 52 | 50 | 49 |
| √(80 ms × q) | 56 | | |
| √(160 ms × q), ended by 24 operations and messages | 49 | 52 | |
| √(240 ms × q × 12/n) | | 47 | |
| √(200 ms × q) × 16/n | | 44 | |
| √(180 ms × q) × 16/n | | | 55 |
| √(180 ms × q) × 24/n | | | 53 |

The factors with n are at most 1. Without one, the busiest instances got the longest intervals, since their commits are the slowest. That is the wrong way round: more calls wait for them.
5 × q, my first rule, varied too much between nodes: a p99 of 59 ms against 50 on the disk at 2,000.

On the disk, q includes waits that no interval shortens. At 2,000 calls a second there, an upper bound of 17 ms took the p99 from 51 to 48 ms, and one of 14 ms to 55.

**Chosen:** √(160 ms × q) × 20/n, at most 17 ms, but at least 3 × q. The floor is the optimum of an M/M/1 model, and equals the period that was best on one-core hosts ([saturated-hosts.md](saturated-hosts.md)).
The share that applies grows from 0 to 1 between 60 and 90% utilization. A hold ends at 128 operations and messages, or 120 ms after the commit. The test for closed loops is that of the delay.

The inbox holds the inputs: the first one sets the alarm, and nothing wakes the writer before it.

## The cost

- At 1,000 calls a second per core, the p99 is 30 ms where the best fixed interval has 25.
- `dense --concurrency 64` makes up to 9% fewer calls than without pacing. Against the delay it gained 24, 6 and 2% at a concurrency of 4, 16 and 64, and lost 7% at 256, in one run each on a shared disk.
