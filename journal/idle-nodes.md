# The cost of an idle node

## The problem

An idle node with replicas used 0.74 to 0.84% of a core, against a target of 0.25%. With six nodes on a one-core host, that is 5% of the host.
The figures are the threads' run time from `schedstat`, over 7 s of `bench sparse --instances 6 --rate-factor 0.00001`.

The profile was flat: a third in the reconciler, a fifth in receiving, a quarter in Go's scheduler. A wake-up costs about 150 µs in a virtual machine
with cold caches, whatever it does. A node had about 30 a second: 4 ticks of replication, 5 of the reconciler, 8 heartbeat frames, 10 probes and their answers, and the reports.

## Each change

| Variant | Share of a core | Context switches a second |
|---|---|---|
| Before | 0.84% | 74 |
| + alarms on a timerfd (poller-timers.md) | 0.74; 0.75% | 50; 43 |
| + replication and the reconciler each tick once a second | 0.32% | 19 |
| + the reconciler uses replication's tick, and each link is probed once in 50 s | 0.16%; on one core 0.11% | 9; 8 |

## Options

- **Announce a longer timeout** in the heartbeat's existing field. It needs no new message, but that field also scales the timeouts of demotion and of moves. Not built.
- **Slow the node's clock** while it is idle. Its busy peers would take that for silence. Not built.
- **Align the ticks of all nodes** on the wall clock. Both followers would time out at the same instant, and a fleet would send its frames in one burst. Not built.
- **Quiescence**, which each frame states. Chosen. A marker in every frame needs no acknowledgement and survives any loss. Nodes of protocol version 1
  lack it, so their peers never become quiescent.

The timeout is extended on both sides, and for one more second after quiescence. Otherwise the first commit would end the extension while the heartbeats of the node's other groups
are still up to 2 s old. Round trips and silences are not measured meanwhile, since they would include the long ticks.

## The cost

A leader that falls silent while it or its followers are quiescent is replaced after up to 3 s instead of 1.25 s. A crash is still noticed at once. No member of a group
that has had a commit or a read in the last 10 s is quiescent.

## What failed

At first only messages ended quiescence. In seed 119 of `restart-proof`, a follower rotated its log in the tick in which it became quiescent, and synced its
database a long tick late. Any work of the log now counts as activity.

## What remains

The figures above are for services of three nodes. With the 60 instances of `sparse`, whose services have up to 16 nodes, an idle node used 0.58%, and had 43 context switches a second.
Reports are no longer repeated ([report probes](report-probes.md)). Two consecutive windows of 5 s, 29 s after the start of one run on four cores, now gave 0.14 and 0.12%,
with 19 and 13 context switches a second. Larger services were not measured.

Under load, `sparse` with 18 instances sent 9.5 packets per call: 2 between instances, 5.4 for replication, about 0.6 periodic ones and 1.5 bare TCP acks. I changed none of them.

## Probes in an overloaded fleet

`fleet` on 100 one-core hosts collapsed without faults, with 51 packets per call, and 1,071 warnings that a node cannot reach peers that others reach. A peer counted as silent after 400 ms
whatever the load. Its watcher then probed it five times a second on two links, dialed it again, and asked its neighbors to do the same, for up to 16 peers each. That made more peers silent.

A node now checks its contacts only on one tick in `timeoutFactor`, and skips ticks while it has spent a budget for watches and dials. Skipped ticks also lengthen the timeouts, so the feedback is negative.
A node that suspects 100 silent peers dialed 2,720 times a minute, and now dials at most 180 times, or 60 when congested. A single broken link stays within the budget.
I did not suspend the checks at a high CPU utilization, since a busy host would then never notice a broken link.
