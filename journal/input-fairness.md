# A burst of attempts beside calls and cancels

## Problem

When 100,000 sleeps and 1,000,000 timers fall due together, a call or cancel had a p99 of about
100 ms (`BenchmarkSleepingRunsAndTimers`). Timers were not the cause: they leave the disk 256 at a
time and take turns with other methods. But up to 4,096 attempts run at once, and each queues its
operations in the writer's one FIFO, eight batches ahead of a newly arrived frame.

## Options

| Option | Call p99, ms | Time to drain, s |
|---|---|---|
| One FIFO | 94; 89; 100; 109 | 21; 21; 23; 23 |
| Alternate attempts' operations with other inputs while the writer is behind | 26; 26; 27 | 18; 19; 20 |

Strict priority for frames was not built, because a saturated instance would never finish an attempt.

## Wrong conclusion

The first comparison ran while the machine had a load average of 50, and showed 26 ms without the
change and 30 ms with it. The change (`c58cf46`) was removed. Probably the attempts had too little
CPU there to fill the queue. A later run on a quieter machine showed the gap again.

## A `Hello` must not be overtaken

Alternation also moved an attempt's commit ahead of frames that had arrived before it. If one of those was a `Hello` that proved a rollback,
an effect could commit after the instance had met its informed peer, for as long as the queue lasted. This was found by reading: the simulator's
check submits only an `Update` there. An attempt's operation now stays behind every earlier `Hello`. Only a unit test of the order covers that.

That rule also suspends the service of the newest transactions. In seed 8204296 of `lost-machines` at f0c2e75, shrunk limits left an instance about 20 inputs a second, and its
oldest `Update` had waited 4 s. Its first call to itself then kept a `Hello` in the queue for 2 s, so a new `Update` waited behind all others. That `Hello` comes from the same
database and proves nothing, so it is now exempt, and the `Update` takes 0.33 s. A peer's `Hello` still has that effect, and an `Update` in the middle of a long queue has no bound.

## A call among 50,000 transactions

Serving a delayed queue from both ends helps the transactions that come after a burst, but those that arrive during it are in the middle. A limit that refuses transactions would
fail the burst, and one that blocks them only moves the queue. Their content is unknown beforehand, but the code of their function is not, so each function literal now gets its own subqueue and
equal time. `BenchmarkMassCancel` with one cancel per transaction, in three alternating runs on 6 cores and tmpfs:

| | p99 of other calls, ms | p99 of other cancels, ms | All 50,000 cancels, s |
|---|---|---|---|
| Both ends of one queue | 803; 819; 868 | 836; 836; 901 | 2.9; 2.9; 3.2 |
| A subqueue per function | 295; 154; 240 | 311; 178; 240 | 3.1; 3.2; 3.0 |

Transactions of 100 cancels are unchanged, at 130 to 156 ms. An application that passes all its transactions through one wrapper has one subqueue, as do all uses of `CallAndWait`.
