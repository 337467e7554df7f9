# Where the time goes in `fleet`

## Question

One machine cannot hold the main job at full size: 600 instances and 33,500 calls a second need about 100 cores, and separate disks and links. [Four cores](where-the-time-goes.md) say
that commits and wake-ups use the time. Does that hold on 100 one-core hosts, or do a few slow hosts make the tail? And does a fleet that `init` creates start and survive its faults there?
The smallest cluster that answers this is the scenario's own: 100 one-core hosts, for one run without faults, its floor, and one run with faults.

## Method

`testbed run fleet` at 6d2700df, before the speed work, on 100 one-core AMD EPYC virtual machines: ext4 on a loop device, and a user-space tunnel with a round trip of at least 2 ms.
Their speeds differ by up to a factor of two. The run without faults has 70 s at the full rate. Each figure is from one run.

- **Phases** come from the history: one call in 64 that is short, done and not delayed by its plan. "Typical" is the mean of the 45th to the 55th percentile.
  The two middle phases use the clocks of two hosts, which differ by tens of milliseconds.
- **Shares** come from `/proc/stat` on every host, and from 5 s of `perf` on ten hosts, with the classes of `bench/cpu-shares.sh`.
- **The limit** is `testbed floor run` on the same hosts: three synced writes on a majority and one round trip for each call, without batching.
  Idle hosts would need four round trips and three syncs, about 10 ms.

## Result

Both runs held the rate, with 0 violations and 0 unfinished calls, of 2,846,540 and 10,558,946.

| ms | No faults: typical | Slowest 1% | Faults: typical | Slowest 1% |
|---|---|---|---|---|
| Until the caller's commit | 130 | 4,046 | 161 | 26,646 |
| Delivery and the callee's commit | 103 | 12,669 | 138 | 46,349 |
| Return and the final commit | 122 | 2,316 | 141 | 6,139 |
| **Total** | **356** | **19,031** | **439** | **79,134** |
| p50 and p99 of all calls | 381 | 3,408 | 463 | 41,943 |
| The floor's p50 and p99 | 69 | 483 | | |
| Times the floor; times 10 ms | 5.5; 38 | 7.1; 341 | | |

| Median of a host's calls, ms | Half of the hosts | 90% | The last |
|---|---|---|---|
| The caller's commit: no faults; faults | 123; 151 | 213; 228 | 1,389; 859 |
| The whole call | 346; 439 | 525; 586 | 2,632; 1,715 |

| Share of the cores' time, no faults | |
|---|---|
| **Stolen** by the hypervisor, from `/proc/stat`. The other rows divide the samples of `perf` | 18% |
| **Sending:** the tunnel; sockets; TLS and mux | **32%:** 21; 8; 3 |
| **Computing:** SQLite and store; engine and protocol; replication; Go's runtime; the load generator and API | **33%:** 8; 6; 5; 5; 10 |
| **Waking threads,** timers and other system calls | **17%** |
| **Disk** requests | **8%** |
| **Idle** | **10%**, and 6% in `/proc/stat` |

## What it shows

- **The hosts are busy, so each must get less to do.** Some thread waits for the core 89% of the time. A call has 0.6 syncs but 8.8 packets, and sending and wake-ups take half of each core.
  The product's own computing is under a quarter, so four cores understate the cost of a packet. The floor is saturated too, which makes it a weak limit here.
- **The tail is one host.** It had no idle time, against a median of 6%, and an ordinary share of steal. It ran `tracking-25` and `fuel-8`, which fell behind, and was caller or callee of 84% of the slowest 1%.
  It kept its instances for both runs. Whether its processor was slower was not measured. So the second lever is to move work off a host that is slow relative to its peers.
- With faults, a backlog drains only as fast as the 4% of idle time allow. The outage of `customs` took 76 s to drain, and `drivers-5`, which had a new leader within a second of its kill, counts a failover of 280 s. That was not traced.
- A fleet that `init` creates starts in time. But the testbed ran `init` on every node, which left 304 connections on each, and the start had about 800 handovers.

## Question for the second run

The health score, standby links and the commit pacer were tuned on one machine, where no host is 94% busy with a tunnel. Does the score move work off the slowest host there,
without moves that feed on each other, and what do the cheaper commits give? That needs the same 100 hosts and the same three runs.

## Result of the second run

Other hosts, with a slower tail: their floor had 65 and 565 ms. The new code is 02325314, and the old code de3bb0be on the same hosts. One run each, all with 0 violations.

| | Old, no faults | New, no faults | New, faults |
|---|---|---|---|
| p50 and p99 of all calls, ms | 430; 36,176 | 352; 17,564 | 406; 59,245 |
| Unfinished calls | 1,324 | 0 | 2 |
| Typical call: caller's commit; callee's; final, ms | 147; 121; 137 | 122; 95; 112 | 143; 122; 124 |
| The slowest 1%, the same, in s | 18; 28; 6 | 21; 7; 2 | 78; 14; 5 |
| Median call of a host: half of the hosts; 90%; the last, ms | 394; 777; 60,599 | 311; 631; 6,220 | 367; 595; 6,243 |
| CPU per call, µs; packets per call | 2,297; 10.1 | 1,924; 8.1 | 1,472; 5.9 |
| Idle; stolen | 5%; 19% | 5%; 18% | |
| Connections per node | | 174 | 182 |
| Moves; failovers | 163 | 51 | 267; 66 |

The targets are far away: a p99 of 1.5 times the floor's without faults, and of 2 s with them, and at most two moves per failover.

- **A call costs 16% less, and the hosts are as busy as before.** The shares of the first table moved by at most two points. The saving went into more and smaller commits, since the longest regular interval
  between commits is 17 ms and a commit here takes 100. Early results do not apply, because every call of the workload has `OnResult`. What stands in the way is the work per packet and per wake-up, at 49% of each core.
- **The score finds the slow hosts, but late, and the move was slow.** Nodes decided about 40 s into the load, and then needed 12 to 47 s to stop a saturated kernel. fad70527 bounds that, and has not run here.
  An instance that has fallen behind also saturates the host that receives it, so `customs-1` and `payments-13` stayed behind on ordinary hosts.
- The 2 unfinished calls were not traced. The one that the report names was committed 1 s before the run stopped, at an instance that was still working off its arrivals.
- **A first attempt was lost to the testbed.** It gave nodes their lock before they had created their own instance, so 18 instances never existed. A run on three local hosts after that change might have shown it.
