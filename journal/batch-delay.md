# Delaying a batch under contention

## The problem

Group commit batches what arrives during a commit. Six instances on one core, or sixty on one disk,
can saturate it while each writer is idle most of the time, so batches stay at one or two inputs.
On one-core machines at the user's rate, the core was 95% busy and p50 was 60 ms.

## Options

- **A fixed tick of 5 to 10 ms** halved the syncs and saved no CPU: 1,850 µs per call either way.
  Each arrival still woke the runtime's monitor thread, and the timer added a wake-up. A delay pays
  only once an arrival is cheap (`thread-wake-ups.md`). A fixed tick also delays an idle system.
- **The writer's utilization as the signal** fails on one call at a time, which keeps a writer half
  busy and has nothing to batch. Not built.
- **Pressure figures from `/proc`** are specific to Linux and its configuration, and the simulator
  could not run that code. Not built.
- **The commit's queueing time**, as in delay-based congestion control: the mean duration of a commit
  minus twice the fastest. It covers disk and core alike. The delay is four times that, at most
  8 ms, so the three commits of a short call add at most 24 ms. Chosen.

A closed loop would lose throughput to any delay. Its clients all arrive right after a commit, so a
delay counts as useful only if an input arrives in its second half. Below 15% useful delays, only
every 32nd batch is delayed, as a probe. Batches of 16 or more are never delayed.

## Measurements

Commit `56b5f9a`, `X=whrlat` against `X=whrlatd`. Each cell is without, then with the delay.

| Case | CPU µs per call | Syncs per call | p50, ms | p99, ms |
|---|---|---|---|---|
| 10 one-core machines, fleet load, one run | 1,527; 1,445 | 2.37; 1.74 | 47; 37 | 223; 178 |
| One core, slow shared disk | 1,270; 1,086 | 2.97; 1.86 | 7.0; 16.6 | 21; 33 |
| One core, no contention, run 1 | 1,083; 1,178 | 3.19; 3.19 | 2.9; 3.0 | 7.5; 7.6 |
| One core, no contention, run 2 | 1,135; 1,166 | 3.19; 3.16 | 3.0; 3.1 | 8.2; 9.5 |
| `sparse` on 8 cores, run 1 | 1,710; 1,712 | 3.09; 2.83 | 5.5; 6.5 | 17; 14 |
| `sparse` on 8 cores, run 2 | 1,763; 1,711 | 3.04; 2.52 | 6.4; 8.6 | 21; 25 |
| `sparse` on 8 cores, run 3 | 1,734; 1,740 | 3.16; 2.84 | 4.8; 6.0 | 12; 15 |

On the fleet's machines idle time rose from 8% to 19%, more than the process's CPU explains, since
each sync also costs time in kernel threads.

The cost is in the second row: when other programs cause the queueing, the delay cannot shorten it,
and trades 10 ms of latency for 15% of the CPU. I had expected CPU to follow the number of syncs. It
falls far less, because each message still wakes the process with cold caches.

## Two delays can sustain each other

One run of a lone handler with four children had a p50 of 19 ms instead of 4.5. It did not recur in 12 runs on the disk (4.5 to 6.4 ms), nor
at `368a1f4` (4.4 to 6.5), which has the same rule. With the delay forced to 8 ms, as under contention, short and long calls fall back to probes
and keep a p50 of 1.3 and 2.5 ms, but four children take 15 ms. The likely cause is that one side's delay makes its frames arrive in the second
half of the other's, where they count as hits. I did not raise the 15%, since that needs the fleet's measurements again.

The probes start those episodes. A closed loop reaches 32 batches in about 20 ms, where a fleet instance needs 300 ms. So probes are now also
300 ms apart, which should leave the fleet as it was. Calls per second in `bench latency` with the delay forced to 8 ms, in three alternating runs:

| Clients | Before | After |
|---|---|---|
| 1 | 310; 383; 367 | 394; 623; 477 |
| 3 | 452; 725; 657 | 948; 613; 1,144 |
| 8 | 972; 1,654; 1,715 | 2,440; 2,840; 1,911 |
| 16 | 1,716; 3,406; 2,903 | 4,698; 5,372; 4,069 |

Without a forced delay, one run gave 797, 1,347, 2,957 and 6,206. Episodes are thus rarer, not gone, and the p99 stays at 7 to 15 ms.

Busy cancels and `WatchStatus` were suspected too, and are faster than at `368a1f4`. CPU µs in three simultaneous pairs on tmpfs:

| | `368a1f4` | Second release |
|---|---|---|
| Cancel | 50, 51, 59 | 45, 48, 53 |
| `WatchStatus` | 104, 104, 123 | 91, 96, 114 |
| Four children | 390, 461, 458 | 386, 426, 425 |

The factor is now six and the limit 12 ms (fleet-tail.md).

## The utilization of the cores bounds the delay

With replicas, a commit's duration varies so much that the queueing time alone drove the delay to 12 ms beside idle cores, which was half of the latency in `sparse`.
The delay now also needs saturated cores. Signals:

- **The lateness of timers** is small on a saturated core too, since the kernel prefers a thread that has slept. Not built.
- **The threads' wait for a core** (`schedstat`) was 1.2 to 1.6 times their run time at 50% utilization, because a process's threads wake each other.
- **`/proc/pressure/cpu`** covers cores that the process may not use.
- **The idle time of the allowed cores** in `/proc/stat`, read at most twice a second, and only while commits queue. Chosen. It is the same for all nodes of a host.
  A container that has exhausted its quota, a platform without the file and the simulator count as 90%, which gives the earlier limit of 12 ms. No real quota was measured.

The bound is 1.6 ms × (1/(1 − utilization) − 2.5), at most 40 ms. That form minimizes the sum of delay and queueing in an M/M/1 model, and the constants are estimates.

Two alternating pairs on a machine whose disk and cores were shared. Each cell is p50 / p99 in ms:

| Case | Before | After |
|---|---|---|
| `sparse`, 18 instances on 6 cores, 62 to 72% busy | 12.8 / 26; 20.2 / 122 | 12.7 / 34; 17.7 / 39 |
| `capacity` on 2 cores, rate factor 0.6 | 20.5 / 70; 31.2 / 67 | 18.4 / 48; 31.2 / 71 |
| The same, factor 1 | 30.7 / 64; 39.9 / 77 | 27.9 / 60; 39.9 / 79 |
| On 1 core, factor 1.5 | 23.8 / 57; 45.1 / 90 | 21.8 / 61; 34.3 / 85 |

So the gain is in the p50 beside idle cores, and capacity did not measurably change.

### Other schedules of the batches

`capacity` on two cores at 1,330 calls a second, on tmpfs, three variants at a time:

| Variant | Syncs per call | CPU µs per call | p50, ms | p99, ms |
|---|---|---|---|---|
| Adaptive, as above | 2.2; 1.9; 2.4 | 1,300; 1,330; 1,318 | 16; 21; 18 | 34; 43; 46 |
| 4 ms after the first input | 2.1; 2.3 | 1,406; 1,235 | 21; 15 | 53; 28 |
| 10 ms after the first input | 1.3; 1.3 | 1,126; 1,271 | 28; 31 | 47; 55 |
| 10 ms after the previous batch | 1.7; 1.7; 1.7 | 1,179; 1,312; 1,263 | 20; 22; 20 | 42; 49; 40 |
| At multiples of 10 ms on the wall clock, on all nodes | 1.6; 1.7 | 1,284; 1,133 | 30; 29 | 54; 45 |

I had expected aligned batches to share syncs between a node's own commits and those that it follows. They do not: a node has submitted its own write before its peer's entry arrives,
and every result then waits for almost a whole period. No variant beats the adaptive one, so capacity has to come from a cheaper commit. Half of the context switches in these runs were
the monitor thread, which each write of the log wakes. [Shared writes](shared-writes.md) did not help either.

Half the bound, and a moving average of the utilization, made no difference beyond the noise in 42 runs on one and three cores. On one core at 1,040 calls a second,
the p99 was 59 to 120 ms as built and 54 to 129 ms with both changes. The disk was shared, so the constants deserve another look on a quiet one.

## A steady delay

`capacity --rate-factor 6` on four cores, 2,020 calls a second per core. Two such groups ran at once on a quiet machine with one disk. Each variant had six runs of 3 s.

| Variant | Mean delay, ms | Commits per call | p50, ms | p99, ms |
|---|---|---|---|---|
| Before | 9 to 26 | 0.19 to 0.28 | 28 to 58 | 61; 61; 69; 83; 385; 1,819 |
| **The same target, averaged over 1.5 s, for batches of any size** | 7 to 14 | 0.18 to 0.31 | 24 to 43 | 45; 46; 49; 54; 57; 80 |
| The same with half the gain | 6 to 8 | 0.26 to 0.36 | 24 to 34 | 51; 55; 64; 67; 69; 71 |
| Fixed | 6 | 0.28 to 0.34 | 25 to 40 | 54; 57; 60; 74; 75; 104 |
| Fixed | 9 | 0.21 to 0.27 | 25 to 43 | 46; 48; 52; 63; 75; 110 |

The target was right, and its variance was the fault. The mean of 16 commits covers 160 ms, so each burst of slow commits raised the delay by six times its excess,
just when calls were already late. "Before" ran first in each round, and its two outliers began with a backlog from the start. The delay now has a time constant of 1 s.
Batches are delayed up to 48 inputs and jobs instead of 16, which is where they cost as much as their commit. The busiest nodes of this benchmark exceed 16.

CPU per call was 427 to 474 µs in all runs without a backlog. I had expected it to follow the commits. But a core that is nearly full batches the wake-ups by itself, so
whatever the delay saves is spent on more of them, and appears as a lower latency instead.

**Not reading calls during the delay** should have saved the wake-up for each frame. I tried it with a high `SO_RCVLOWAT` for the time of the delay. The writer then has to
yield until the readers have run, which on a saturated core costs a turn in its queue. In two pairs on a busy machine, the p50 rose from 47 ms to 65 and 74, at the same CPU.

The delay was later replaced by [an interval between commits](commit-pacing.md).
