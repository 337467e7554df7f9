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
