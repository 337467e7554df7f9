# `fleet` on real hosts, under faults and with a lost zone

It continues [the profile of `fleet`](where-the-time-goes-in-the-fleet.md), which has the method.

## First question

On 100 one-core hosts, a call cost 1.9 ms, half of it for packets and wake-ups, and the slowest hosts fell a minute behind. A model on six local cores can count commits and packets,
but it has neither the tunnel, nor stolen time, nor hosts whose speeds differ by a factor of two. Do longer intervals between the commits of a saturated host give those hosts headroom,
and do the new rules for moves stop the moves that fed on each other? The smallest cluster that answers this is the scenario's own, 100 one-core hosts: one run without faults for the old
and the new code, and one with faults.

## First result

One run each, in the order of the columns, all with 0 violations and 0 unfinished calls. The stolen time drifted between the runs, so part of each difference is the hosts'.

| | a132ba20 | 63cdc8ef, the old code | a132ba20 with a longer interval | a132ba20 with faults |
|---|---|---|---|---|
| p50; p99; p99.9 of all calls, ms | 186; 631; 2,130 | 287; 1,507; 9,830 | 186; 532; 901 | 236; 4,850; 46,662 |
| CPU µs; syncs; packets per call | 1,839; 0.95; 7.3 | 1,919; 0.73; 7.4 | 1,774; 0.85; 7.1 | 1,414; 0.71; 5.8 |
| Idle; stolen | 14%; 11% | 7%; 14% | 20%; 7% | 12%; 12% |
| Moves; failovers | 9 | 13 | 9 | 134; 69 |

With faults, 1.50% of a sample of 118,522 calls took over 2 s, and the target allows 1%. The outage of `customs` accounts for 0.49%, which nothing can shorten. Another 0.45% came in the 40 s after it,
and 0.42% from the partition of 10 s, half of them after its end. The first node of `customs` that returned led three instances, was then too slow, and handed them on, so each paid for its handshakes two or three times.

## Second question

A lost zone makes 200 takeovers at once, on hosts that also take half as much load again. One machine has the cores for a tenth of that fleet, with a tenth of the peers per instance, and the handshakes with those
peers were most of the 10.8 s. Do standby links and the takeover's priority bring it to 3 s? That needs the target's own 100 two-core hosts, for one run of 130 s in which a zone is partitioned for 30 s.

## Second result

f3c9f04b had 0 violations and 0 unfinished calls of 3,852,319, and a p99 of 3.2 s. The partition took up to 0.9 s to reach all hosts. 161 of 203 instances had a new leader within 3 s,
but the slowest served its waiting calls after **47 s**. These hosts were poor: a tenth had over 29% of their time stolen, and one saturated two cores with six followers that ran no instance.
The health score had moved that host's instances away before the load, but it was the only other voter of ten instances, which had every wait over 13 s. Those of 5 to 12 s had a voter on a host with 40% stolen.

## Third question

Since then, a restarted service starts its instances on their own nodes, short backlogs are not paced, and callers search less. Does that remove the third of the slow calls that the target needs?
The same 100 one-core hosts answer it with one run with faults, and its floor.

## Third result

71d2bb90, on hosts with 15% of their time stolen, and up to 54%. One run each, with 0 violations and 0 unfinished calls.

| | The floor | No faults | Faults |
|---|---|---|---|
| p50; p99 of all calls, ms | 61; 647 | 217; 926 | 266; 13,369 |
| CPU µs; syncs; packets per call | 622; 3.4 | 1,758; 0.82; 7.1 | 1,363; 0.60; 5.8 |
| Moves; failovers | | 26 | 200; 70 |

Without faults, the p99 is 1.43 times the floor's. With them, 2.5% of the calls took over 2 s, so the changes showed no gain on these slower hosts. The backlog of `customs` took 55 s to drain instead of 38,
and the other instances on its hosts fell behind too. With 11% of a core idle, a host works off 30 s of missed calls of one of its six instances in about 35 s, by estimate, unless the calls become cheaper.

## Fourth question

One defective host decided the lost zone's figure, so it says little about the target of 3 s. What does a lost zone cost on 100 two-core hosts that each pass a short test of their speed first?
Callers also search less since that run. It needs the same cluster and the same run of 130 s.

## Fourth result

The test started 1,200 processes and synced 800 blocks on each host, in a median of 1.4 s. Four hosts took over 4.5 s. The two of them outside the lost zone were replaced.
f5f45707 then had 0 violations and 0 unfinished calls, a p99 of 1.7 s, no snapshot, and 211 moves for 200 failovers.

| Seconds after the fault | Opened | First result | Waiting calls served |
|---|---|---|---|
| Median; slowest of 200 instances | 2.2; 4.8 | 2.9; 5.1 | 5.5 for the slowest |
| Before standby links, on other hosts | 1.6; 4.7 | 2.6; 6.1 | 4.0; 10.8 |

The slowest instance of each host needed 3.0 to 5.5 s. More than half of that passes before the opening: up to 0.8 s until the partition had reached every host, and then the election timeout,
which grows with a follower's delays. A shorter timeout would depose leaders that are only starved. It was not tried here.

## Fifth question

A follower now replaces a leader [whose host acknowledges nothing](unreachable-hosts.md) after 1 s, and callers leave [a restarted service](restarted-services.md) its CPU time. Local models show a gain from each,
but have a tenth of the takeovers, no stolen time and no tunnel, and do not reproduce the tail of the partition. Do 100 hosts now meet the two targets, and does a host that is only starved cause failovers under the new rule?
The smallest clusters that answer this are the targets' own: one run of 130 s on 100 two-core hosts, and on 100 one-core hosts one run with faults, one without, and the floor.

## Fifth result

No, both targets are missed, and these runs are worse than the earlier ones. They ran 8826c0d7 and 1bf2d1c2, which differ only in `archive --verify`. No host was replaced. All had 0 violations and 0 unfinished calls.

**The lost zone.** The new rule works: 193 of 201 elections ended 1.2 to 2.2 s after the partition began, which took 1.1 s to reach all hosts. No leader changed in the 70 s of load before it.
But the slowest instance of a host served its waiting calls after 3.8 to 8.7 s, with a median of 6.0, counted from 0.2 s after that beginning. The remaining hosts were 97% busy, so the time has moved from the detection to the opening and
the catch-up, as the [local model](unreachable-hosts.md) predicted for saturated cores. The p99 of all calls was 2.4 s, with 209 moves for 199 failovers. These hosts were slower: 23 took over 3 s in the test of their speed.

| One-core hosts | The floor | No faults | Faults |
|---|---|---|---|
| p50; p99 of all calls, ms | 79; 266 | 279; 1,917 | 393; 20,185 |
| CPU µs; syncs; packets per call | 592; 2.95 | 1,907; 0.70; 7.4 | 1,418; 0.45; 5.4 |
| Idle; stolen, at the full rate | | 12%; 12% | 8%; 15% |
| Moves; failovers | | 37 | 239; 62 |

Without faults, the p99 is 7.2 times the floor's. The third result's 1.43 was one run against a floor of 647 ms, so it did not show that the target holds. With faults, 18 hosts had at most 3% idle time.
The backlog of `customs` took 64 s to drain. The slowest failover took 85 s until its last waiting call: `payments-22` had a leader within a second of the partition, and returned 18 s later to a node
that had been too slow for it before. The cause of that wait was not traced further.

The old code did not run on these hosts, so these runs cannot separate the hosts from the changes. The p99 without faults has now been 0.5, 0.6, 0.9 and 1.9 s with similar code.
A host that is 90% busy needs cheaper calls, and neither change made them cheaper.

## Why 1,000 hosts were not used

That run is meant to follow once 100 hosts meet their targets, and they miss them. It would take about 600 core-hours.
Before it, replace hosts with missing links, since `init` needs a direct link to every node, and start the nodes 150 s before the load.

## Method of the runs on 100 hosts

Each figure is from one run on 100 virtual machines: `testbed run fleet --hosts ...` on every host, merged with `testbed check`. It has 600 instances
with three replicas, and offers 33,500 calls a second for 300 s after a ramp of 30 s. The run without faults is a copy of the scenario with no `faults` and 70 s at that rate.
The processors are AMD EPYC, and their speeds differ by up to a factor of two. Databases are on ext4 on a loop device. The network is a user-space tunnel that
uses the hosts' cores, with a round trip of at least 2 ms. On one core, it took a fifth of the guest's CPU time, and the hypervisor stole 12 to 15% of the core.

The nodes started at least 50 s before the load. Every run on 100 hosts held its rate, with 0 violations and 0 unfinished calls.

**A lost zone.** With `--zones 3` and no other fault, 33 of 100 two-core hosts were partitioned for 30 s. No node of the two-node service was among them. The times include up to 0.9 s in which the partition
reached the hosts. Both runs **miss** the target of 3 s. In the 20 s before the fault, the first had a p50 of 49 ms and a p99 of 311 ms, in a sample of short calls.

| 200 takeovers | Opened: median; slowest | First result | Waiting calls served, slowest | p99 of all calls |
|---|---|---|---|---|
| `f5f45707`, after two hosts that were four times slower than the median had been replaced | 2.2; 4.8 s | 2.9; 5.1 s | **5.5 s** | 1.7 s |
| `f3c9f04b`, with one defective host | | | **47 s** | 3.2 s |
