# Where the time goes in `bench capacity`

## Method

Repeat both commands after each large change, at `--rate-factor 1` (336 calls/s per core, the fleet's rate) and 3 (1,008, about the capacity of b445def9).

```sh
taskset -c 0-3 testbed bench capacity --phases --rate-factor 3 --duration 8s    # The phases, and the floor.
taskset -c 0-3 bench/cpu-shares.sh ./testbed 3                                  # The cores' time by purpose, from perf.
```

`--phases` records six instants of each call and the start and end of each commit, on the clock that all 24 processes share. "Typical" is the mean of the calls between
the 45th and the 55th percentile, so each column adds up. Only calls that end done are traced.

**The limit** is counted in two ways. The floor, on the same cores and disk at the same rate, does only three synced writes on a majority and one TLS round trip. And the hardware needs
three times a sync and a round trip to the follower, plus one round trip: 1.7 ms, as the floor of `bench latency` measures them on idle cores.

## Before the speed work, at b80f620e

Four cores of a 32-core AMD EPYC virtual machine, ext4 on a virtual disk. Other jobs used the disk and the other cores, so times are about 1.5 times those of a quiet machine. One run each.

| ms | 336/s per core: typical | Slowest 1% | 1,008/s per core: typical | Slowest 1% |
|---|---|---|---|---|
| Caller: behind an earlier commit | 0.5 | 3.7 | 1.3 | 5.6 |
| Caller: batch delay and wait for a core | 1.6 | 3.0 | 6.9 | 9.2 |
| **Caller's commit** | 1.7 | 6.4 | 4.8 | 10.9 |
| **Delivery** | 0.3 | 1.3 | 1.2 | 2.3 |
| Callee: behind an earlier commit | 0.2 | 1.3 | 0.9 | 2.3 |
| Callee: batch delay and wait for a core | 0.8 | 1.6 | 7.4 | 8.2 |
| **Callee's commit** | 1.7 | 5.0 | 4.7 | 8.3 |
| **Return** | 0.3 | 1.3 | 1.1 | 2.6 |
| Final: behind an earlier commit | 0.2 | 3.0 | 0.9 | 7.3 |
| Final: batch delay and wait for a core | 1.1 | 2.4 | 7.2 | 15.5 |
| **Final commit** | 1.5 | 4.0 | 4.2 | 9.2 |
| Wake-up of `Wait` | 0.2 | 0.5 | 0.5 | 2.1 |
| **Total** | **9.9** | **33.5** | **41.0** | **83.5** |
| The floor's p50 and p99 | 2.2 | 5.3 | 5.3 | 15.5 |
| Times the floor; times 1.7 ms | 4.4; 5.8 | 6.4; 20 | 7.7; 24 | 5.4; 49 |
| CPU per call in µs, and the floor's | 2,466; 998 | | 894; 755 | |

| Share of the cores' time | 336/s per core | 1,008/s per core |
|---|---|---|
| **Computing** | **42%** | **50%** |
| SQLite, store and page diffs | 10.8 | 13.3 |
| Replication | 11.2 | 9.6 |
| Engine and protocol | 7.4 | 10.9 |
| Go's scheduler and stack growth; its GC | 7.6; 0.8 | 8.5; 1.0 |
| Load generator, API, other | 4.6 | 6.8 |
| **Waking threads,** timers and other system calls | **18%** | **18%** |
| **Sending:** sockets; TLS and mux | **10%:** 6.2; 3.7 | **12%:** 7.5; 4.8 |
| **Disk** requests | **10%** | **8%** |
| **Idle:** every writer waits for a sync, a follower or its batch delay | **20%** | **11%** |

## What it shows

- The cores are 80% busy at the lower rate already, and three times the calls add only 8 points. So commits, not calls, use them.
- A call mostly waits. At the higher rate, 52% of a typical call is batch delay and the wait for a core. A commit takes 4.5 ms against 0.5 on idle cores, since each of its wake-ups queues for a core.
- The final commit and the waits before it are 28 to 30% of a typical call, and 28 to 38% of a slow one. The callee's majority has the result all that time.
- **The slowest 1%** have no single stall. All their commits take two to four times as long, and they arrive behind another slow commit (8 and 15 ms, against 1 and 3), so they are the calls of a burst in
  which the cores or the disk queue. At the higher rate, their last wait is two batch delays instead of one: that fits a cancelled call, whose `WaitCancel` and `Wait` each queue for the writer.

## With early results and paced commits, at 0889709a

The same machine and method, again beside other jobs. The floor now [returns early](early-results.md) too, and the hardware's limit is two commits and a round trip: about 1.2 ms.

| ms | 336/s per core: typical | Slowest 1% | 1,008/s per core: typical | Slowest 1% |
|---|---|---|---|---|
| Caller: behind an earlier commit | 0.1 | 1.8 | 0.4 | 2.7 |
| Caller: pause and wait for a core | 0.7 | 1.0 | 4.8 | 6.9 |
| **Caller's commit** | 1.0 | 3.4 | 2.0 | 7.2 |
| **Delivery** | 0.1 | 0.6 | 0.5 | 1.6 |
| Callee: behind an earlier commit | 0.0 | 1.1 | 0.2 | 1.9 |
| Callee: pause and wait for a core | 0.1 | 0.2 | 4.2 | 6.1 |
| **Callee's commit** | 1.0 | 3.4 | 1.8 | 5.7 |
| **Return** | 0.1 | 0.6 | 0.4 | 1.0 |
| Any final commit before the return, and the wake-up of `Wait` | 0.0 | 0.2 | 0.2 | 0.4 |
| **Total** | **3.2** | **12.3** | **14.3** | **33.4** |
| p50 and p99 until the final commit | 9.6 | 53.8 | 20.5 | 41.0 |
| The floor's p50 and p99 | 1.9 | 4.0 | 2.2 | 10.5 |
| Times the floor | 1.7 | 3.1 | 6.4 | 3.2 |
| CPU per call in µs, and the floor's | 1,826; 820 | | 852; 674 | |
| Computing; waking threads; sending; disk; idle, in % | 39; 15; 10; 10; 27 | | 46; 18; 12; 9; 15 | |

At the higher rate, 62% of a typical call is the two pauses between commits, which keep the cores from saturating. A commit still costs about twice the floor's CPU time, so only a cheaper commit shortens them.
The slowest 1% are still the calls of a burst: their commits take three to four times as long as a typical one.
