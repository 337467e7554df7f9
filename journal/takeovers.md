# Takeovers whose work does not grow with the fleet

## Problem

A takeover rebuilt state for every peer on its critical path, and then paced the waiting calls like a large backlog. In `failover-saturated`, the last waiting call was
served 7.6 s after the kill. A temporary patch logged each node's CPU time, handshakes, commits and frames every 250 ms. It showed four costs:

- The waiting calls needed a `Demand` and a `Grant`, and new calls overtook them: 2 to 5.5 s.
- A successor without links paid 2 to 3 ms for each caller's TLS handshake.
- 100 polling callers sent each surviving node 400 control frames in the first 0.5 s, of which it had 50 ms of CPU time.
- Each peer sent five Hellos, where two are needed.

The rules that replaced this are in [package mux](../internal/mux) and [protocol](../docs/protocol.md).

## Each change

The real runs of this table are single ones on four shared cores, while other commits made calls cheaper. They give the three kills of `failover-saturated`.

| Added | Seconds from the kill to the last waiting call | Simulator, 100 callers, slowest call |
|---|---|---|
| Nothing | 7.6; 6.1; 3.3 | 2.7 s |
| Reconnect credit, standby links and announcements | 4.1; 2.2; 2.5 | 2.2 to 2.9 s in four seeds |
| The same, on a later commit | 2.9; 1.8; 1.7 | |
| No Hello while a session waits for a start, and a longer backoff | | 1.8 to 2.3 s |
| No `Demand` is held back | | 1.7 to 1.8 s |

The first kill is the slowest, because its successor runs a second saturated instance. I did not run credit and standby links apart. Prototypes of b445def9 had, in that scenario,
median times of 10.0 s with neither, 4.8 s with credit alone, 11.7 s with standby links alone, and 4.8 s with both, whose maximum fell from 13.8 to 6.1 s.

**Reconnect credit** is all or nothing, for resends and backlog together. My first version counted them apart. The few resends of callers with long backlogs then took the fresh lane,
and the fresh p99 of the simulated overload rose from 72 to 178 ms to 316 to 725 ms. The fresh lane's byte limit bounds the credit, so it needs none of its own.

**Announcements** are dials that open no stream. They reuse the routing, redirects and repetitions of dials, and b445def9 takes them for ordinary ones. They made the postponed
announcement of planned moves unnecessary, with its inference of who may have missed a close. A broadcast on all links would have been simpler, but is not repeated after a loss.
Omitting the channels without calls would leave a witness's stale stream to its first call, so those are told over existing links.

**Standby lists** go from the leader to its followers. If the leader told its peers of the followers instead, each frame would be small, but a restarted follower could not pace its
handshakes, and a planned move could not wait for them. A peer from DNS adds its address to its greeting, which the follower dials only if DNS lists it.

**Connections** in `wide-160` fell from 110 to 85 per node, standby links included. Part of that was the testbed, which ran `init` at every node. Such a node dials all others of its
service, so 300 senders made 45,000 connections and never started.

**A caller that cannot reach the leader.** Without first-start confirmers, a leader may have no link to probe, and a handover took 2.8 to 3.5 s. The first search now names the node that has not
answered, which takes 1.5 to 1.8 s. For that, an uncongested node without a link to any replica opens two for its first search. My first rule, no link before the third search, cost 0.5 s.

## A restarted single copy

It has no follower, so every caller needs a handshake. Goodput in the simulated overload, in percent of the capacity for each of the first seven seconds after the restart:

| | Seed 1 | All 200 callers connected after |
|---|---|---|
| Before | 0, 10, 26, 31, 40, 51, 51 | 12.7 s |
| With a restart proof, it dials only its 32 latest peers | 0, 17, 43, 5, 10, 11, 3 | 10.9 s |
| It also accepts one connection per 32 jobs while its writer is saturated | 0, 26, 87, 73, 85, 74, 89 | 21.2 s |

Faster handshakes alone made it worse, since they took the writer's time too. The gate trades the last caller's wait for the goodput. A replicated node has no gate: its Raft links would queue behind callers.

Later changes raised the worst 5 s of `reconnects-lower-goodput` to 76%. Its first whole second has 39%, because the start waits for 32 peers. One connection per 64 jobs passes it, but the last
caller of `TestOverloadEndsWithinBounds` then connects after 40 s, against a limit of 24. With a burst of two as well it has 77%, and one per 128 jobs has 53%. So the gate is unchanged.

A prototype also skipped the wait for objections. I kept that wait for the witnesses and the 32 latest peers, because the proof of a host misses a volume that has run elsewhere and was rolled back.

## Controllers that were removed

`sim --scenario overload`, seeds 1 and 5. Goodput is that of the worst 5 s outside the restart.

| Removed | Goodput | Fresh p99, ms | Retries per 1,000 calls | Decision |
|---|---|---|---|---|
| Nothing | 100, 102 | 73, 77 | 119, 76 | |
| Frames per batch as the window's signal, and throttling until the first lift | 101, 101 | 74, 78 | 119, 76 | Both removed |
| Holding a `Demand` while the callee is behind | 96, 100 | 68, 81 | 122, 84 | Removed. Its timer outlasted the queue, and delayed calls by 1.8 s after a failover |
| That, and closing the fresh lane meanwhile | 92, 104 | 70, 79 | 124, 78 | The second is kept |

So three controllers and the postponed announcement went, and the gate came.

`backlog` on ten cores each, side by side, one run: b445def9 drained in 40.6 s with a fresh p99 of 713 ms, this code in 38.3 s with 549 ms, and without the controllers in 38.8 s with 565 ms.

## Results, and what is missed

One machine of 32 cores ran these side by side, on disjoint cores. The first two rows ran beside a start that saturated 20 others.

| Scenario | Target | Three runs |
|---|---|---|
| `failover-third-core`, slowest kill | 2 s | 0.8; 1.5; 1.9 s. On four saturated cores, 2.1 s |
| `failover-saturated`, first kill | 4 s | **7.8; 6.5; 6.5 s.** On four cores of another machine, 4.1 and 2.9 s |
| `failover-saturated`, later kills | 4 s | At most 3.0; 3.8; 3.8 s |
| `wide-160`, connections per node | 100 | 85; 84 (two runs) |
| `overload` | 0.9 and 0.8 | **Did not start** |

**The first kill** gives a second instance to a saturated node. The database opened within 0.8 s, but the first result took 3.7 to 5.2 s. In an earlier trace, the other instance used over half of the
CPU time meanwhile. I left the prototype that pauses the other writers out after the run of 2.9 s, which was a wrong guess. [It exists now](#priority).

**`overload`** needs `init` of 900 single copies, which did not end within 150 s on 10 or on 20 cores. In a profile of 450, each waiting node used 7.5 ms a second: it ticks, probes the first three nodes,
and scans its service's names. The initializer gets one share of the saturated cores, and needs two handshakes per node. Waiting nodes should be quiescent.
A third of the scenario had a goodput of 1.25, and 0.04 in the worst 5 s, of which the start takes 3.8 s on a twelfth of a core.

**An announcement that never came.** A caller whose first handshake a shutdown had cut short backed off for up to 1 s. It now does so only on a channel that has had a call.

## Instances per service

Ten services of six nodes, at 120 calls a second, one run each. The CPU time includes the testbed's and that of 40 idle seconds.

| Instances per service | CPU per call | Syncs per call | Peak RSS | p50 | Slowest failover |
|---|---|---|---|---|---|
| 6, listed | 21 ms | 6.4 | 52 MiB | 21 ms | 0.12 s |
| 12 | 29 ms | 11.3 | 60 MiB | 14 ms | 0.08 s |
| 64 | 65 ms | 19.6 | 106 MiB | 41 ms | 0.75 s |

The first run had a p99 of 10 s, against 87 and 274 ms, which I did not trace. Later, five services of six nodes at 600 calls a second, three runs each, with the CPU time of 8 s of steady load:

| Instances per service | CPU per call, ms | Syncs per call | Peak RSS, MiB | p50, ms | p99, ms | Slowest failover, s |
|---|---|---|---|---|---|---|
| 6 | 2.9; 2.7; 2.2 | 6.5 | 50 | 2.3; 2.0; 1.8 | 6; 5; 4 | 0.04 |
| 12 | 2.6; 2.7; 2.8 | 7.3 | 55 | 2.0; 2.2; 2.1 | 6; 10; 6 | 0.06 |
| 64 | 6.3; 6.6; 6.2 | 13.4 | 112 | 10; 11; 9 | 100; 150; 176 | 0.83 |

The last shape used about 4 of the 5 cores, which explains part of its latency. The manual advises at most two instances per node.

## `init` of 900 nodes

A profile of the node that ran `init` showed another cause than the waiting nodes: it spent 70% of a core on decoding membership records, of which each other node sent one or more a second, and the reports queued behind them.
A cache of decoded records gained nothing, since nearly all differ. Now a later large record replaces an undecoded one, and the reconciler decodes eight per pass. `overload` then started within 65 s on 28 cores, in one run.

## Priority

For 3 s after a group loses its leader, the other writers of its congested nodes wait after each step, for at most 750 ms. The first kill of `failover-saturated` alone, on five cores, two runs each:

| The wait | From the kill to the last waiting call | |
|---|---|---|
| None | 3.7; 4.3 s | |
| 6 times the step, if the batches are large | 1.7; 1.8 s | Rejected. On a busy fleet every writer qualifies, and most of its step is a wait for the followers |
| The same, only if the step has left work | 3.3; 2.5 s | Flow control keeps the backlog at the callers, so few steps do |
| **16 times the step without its commit** | 1.9; 1.9 s | Kept. A writer that uses little CPU time hardly waits |

One run of the whole scenario at f93171b0 took 1.8 s for the slowest of its three kills.

## After an outage of a whole service

On 100 one-core hosts, the 15 nodes of `customs` came back within 6 s of each other. Nine instances were elected on other nodes than their own, up to three on one, and most returned only after 30 s.
On a busy host a process gets one share of the core, however many instances it runs. They served their first calls 9 to 21 s after the outage.

- The first election of a process waits for the preferred node. My first version read that from the placement, which begins with the node itself until the preferred one has settled, and so never waited.
- A node that runs several instances and is behind returns them without the delay for congestion. A node without an instance dials its standby links eight at a time.

A model of 100 nodes on five cores, with an outage of ten for 12 s:

| | Instances on another node | They returned after | Every sender had progressed after | Fresh p99 |
|---|---|---|---|---|
| Before | 4 | 17 to 27 s | 12.2 s | 2.6 s |
| With early returns | 6 | 7 to 17 s | 7.7 s | 2.6 s |
| And the wait, two runs | 5; 1 | Not recorded; 7 s | 9.6; 6.2 s | 2.1; 1.2 s |

## A lost zone

**The target of 3 s is missed on busy or defective hosts.** The simulator meets it, and so do 60 processes on hosts that are 62% busy: 2.1 s. At 88% they opened the instances after 1.3 to 3.1 s, and served the last call after 5.7 s.
On 100 two-core hosts, 161 of 200 instances had a leader within 2 s, but the slowest served its calls after 47 s. Every wait of over 13 s that I traced was in a group whose only other voter was on one host, which six idle followers
saturated. Waits of 5 to 12 s had a voter on a host that lost 40% of its time to the hypervisor, where the election timeout reaches 5 s.

- Counting a quarter of the congestion in that timeout, instead of half, caused 41 elections in `TestOverloadCausesNoElectionAndNoDemotion`, and was dropped.
- The [priority](#priority) was in all these runs. It does not shorten the detection.
- Not built: replacing the replicas of a node that stays slow. That alone would have helped the worst groups, at the cost of a snapshot each.

## No throttle for the reconnect burst

`saturated-failover-exceeds-2s` went from 1.76 to 2.41 s with a change that only shifted timing. The calls that had waited were done after 1.7 s. But their burst throttled nearly all 100 callers, whose next calls then
waited for turns, which cost the callee more than the calls. I first suspected the commit pacer, and then a delay of moves that I had removed. Now a session of under 2 s gets no `Throttle`.
Eight seeds take 1.61 to 1.73 s. Before, they took 1.63 to 2.41 s.

## `overload`

At 4437d98f on 32 cores it starts in 30 s instead of 65. Two runs had a capacity of 1,495 calls a second, a goodput of 1.08 and 0.92, and **0.23 and 0.09** in the worst 5 s, which are those after the kill.
The restart takes 1.7 to 2.5 s of them on a quarter of a core, and each caller then needs a handshake for a few dozen calls. Besides the simulator's attempts above, I let the gate also close while the writer's inputs wait for 30 ms.
A third of the scenario, one run each, then had 0.12 instead of 0.00, with a restart that was 1 s faster by chance, and a mean of 1.06 instead of 1.16. That shows no gain, so it was dropped.

## The wait for the preferred node, and G11

That wait was half of the congestion timeout, so up to 4.75 s, although G11 allows 2 s. It is now at most one election timeout. With that bound, 0 to 3 of the 12 instances of
[a model](restarted-services.md#the-model) started a second time. I did not run that model without it.

## A regression of `failover-silent`

Its slowest takeover rose from 1.3 to 1.5 s to 1.6 to 2.1 s, for a leader that only its followers reach. A log of every watch showed the cause in 7560cf43. Two callers had paused earlier, and advertised the highest
timeout factor throughout their hold. The leader's tests of those links would have taken 8 s, so it left only when a link to a rarely used peer had failed too. Now only a slow link or processor raises that factor.
Five runs on quiet cores took 1.33 to 1.53 s.

A link within a service keeps the factor of its latest probe, which may be minutes old. After a pause that is 2, and its test then takes about 5 s instead of 2.
