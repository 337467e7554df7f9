# Figures that cannot flatter

## Problem

A review gave the testbed's analysis made-up histories in which users suffer, and the figures stayed good.

| History | Reported | Now | Test in `analysis` |
|---|---|---|---|
| A takeover 30 s after a fault of 1 s | A move, and 0 s | A failover of 30 s | `TestTakeoverIsAFailoverHoweverLateItComes` |
| One call finishes after 0.6 s, another waits 25 s | 0.6 s | 25 s | `TestFailoverLastsUntilTheLastWaitingCallIsServed` |
| A call is stuck for 8 s, and then a fault comes | Touched, so not in `overhead_p99_ms` | 19 s of overhead | `TestLaterFaultDoesNotTouchACallThatWasStuck` |
| Every call of an overload fails; or the drain is as slow as the overload | A goodput of 1 | 0; 0.5 | `TestGoodputComparesTheDoneCallsOfTheOverloadWithTheCapacity` |
| No node answers one read 3 s before the end | All of the instance's commits lost | Those that its best replica lacks | `TestLostCommitsAreJudgedFromTheBestReplicaOfAnInstanceThatNoNodeRuns` |

A second review found these in the corrected code:

| History | Reported | Now | Test in `analysis` |
|---|---|---|---|
| A takeover after 30 s, during which the caller is down for 1 s | 0 s, since the whole wait was dropped | 30 s | `TestShortOutageOfTheCallerHidesNoFailover` |
| The same takeover, and the calls fail or are refused meanwhile | A move, and 0 s | A failover of 30 s | `TestCallsThatEndUnservedHideNoFailover` |
| The same, and one call is cancelled without its callee | A move | A failover | The same |
| A call waits 30 s, and then fails | A `stalled_share` of 0 | 0.3 | `TestCallThatFailsAfterItsWaitShowsAStall` |
| Calls end while the callee has no majority, and none in the 5 s after that | A goodput of 1 | 0.8 | `TestGoodputLeavesOutOnlyTheTimeWithoutAMajority` |

Calls with a planned failure, a deadline, a delay or an ordering key still show no wait, so a load of only such calls measures no failover.

## When an instance has a majority

`stalled_share` and the goodput leave out the time without a majority, so whoever defines that time can hide an outage in it.

| Source | Why not |
|---|---|
| The voters that the leader reports | A demotion that leaves two voters would excuse its own stall |
| The replicas that each node reports | A restarted node reports none for a while, and an earlier release reports nothing |
| **The supervisor's processes, and the files on each disk, scanned every second** | Needs one host. On several, every node of the service counts, which expects too much and never too little |

The same scans find a deletion that leaves a minority of the copies. That check failed the first `operator` run 2 s after a dead node's line
was removed, 30 s before the lost disk that would have shown it as lost commits.

A call waits for its caller until it is committed, and then for its callee. Charging the whole wait to the callee made every instance look stalled
whenever one caller was. The whole of a wait above 1 s counts, not only its excess.

## When a waiting call is served

The end of the last waiting call is too late: its handler can take seconds, and can be killed by the next fault. The first call of each caller is too
early, since one stuck call would vanish. A long handler records each attempt, so it is served at its first attempt after the takeover, and a short call
at its end. The first version of the stall figure lacked that, and reported a stall of 21 s for a call whose child slept.

The first version also reported 4.03 s for `failover-silent`, the length of its pauses. Those calls had finished on the next node, but their clients were
paused with the old one. A wait now ends when the call's `OnResult` hook has run, if that is earlier. The clients' view remains in `all_p99_ms`.

An instance that never changes its node used to report 0. Each fault is now also measured from the calls alone. On several hosts that is the only view
that a caller has, so it measures every instance of the faulted service.

## Capacity

It cannot come from the run itself, and a built-in scenario has to keep its work, so a separate run on fresh databases comes first. Twelve steps from the
base rate to the overload's are up to 31% apart. Taking the last held step would raise the ratio by as much, so the rate that the next step finishes
counts too. A bisection would be exact, but needs a drain after each probe.

I first called a step held only if its queue grew by less than 5% of its calls. With 100 senders that gave a capacity of 1,479 and a goodput ratio of 1.41.
The queue was not growing for good: it was settling at the depth at which batches are large enough, and the next steps finished over 2,000 calls a second.
A step is now held while its queue is below a second of its calls.

## Instances without a node, and hosts without a disk

Hosts exchange only summaries, and the sketch of remote claims cannot drop one instance's claims afterwards. So a replica cannot simply be checked on
every host. A node that at the end leads an instance, or knows no leader, adds a separate check of its replica. `Merge` uses the best of those if no host
confirmed the final read. Nearly always there is none, and the summary keeps its size. A follower's file can lack entries that only its log has. They then
count as lost, which is wrong in the safe direction, and needs the loss of the last leader's disk without a successor.

| A destroyed host's confirmations | Why not |
|---|---|
| Carry the totals in the next call's request | They would leave with a later commit. The commits at risk are those that never left |
| Copy the logs during the run | Hundreds of bytes per call, on the links under test |
| **UDP datagrams with the totals per epoch, to the next two hosts** | The last 10 ms are missing, as is what a host confirms while it is cut off and then destroyed |

The witnesses repeat the totals to each other every second. Without that, replacing every host in turn would erase them all.

## Packets

`/proc/net/snmp` counts the whole machine. Each node instead sums `tcpi_segs_out` over its own sockets with every sample.

## What the runs found

| Run | Finding |
|---|---|
| `operator`, before membership was stored | 12 of 19 databases and 13,941 commits lost |
| `operator`, afterwards | Nothing lost, but leaders that all left at once stopped their kernels for the 10 s in which stale DNS hid their successors |
| `crash-loop`, before the restart proof | A `stalled_share` of 0.51, and 19 snapshots. With the proof alone, placement by reachability still sent 8 |
| `upgrade-replicated` | A partition did not cut the links of nodes from DNS, which are dialed by address |
| `autoscale` | `failover_max_seconds` was always 0.25 s, the window in which the calls that meet a fault are selected |
| `lost-machines` | It destroys two nodes for good, 32 s apart, and rolls back a third in between. With replacement after 10 s that lost nothing. With demotion after 60 s and replacement after 5 minutes, four instances waited for `force`, and those on exactly these three nodes lost 322 to 416 commits. 9702849 removed a dead node's entry after 5 s. That is undone, since a crashed process is now [replaced after 20 s](replacement-before-demotion.md) |
| `lost-hosts` on six virtual machines, twice | 431,409 and 305,380 calls, 101 and 69 kills, 10 and 9 power losses of a host, and every host destroyed and replaced: nothing lost, in doubt or forced |

## Results of the scenarios up to f13a002a

[testbed.md](../docs/testbed.md) defines the figures. Every run had three replicas, 0 violations, 0 unfinished calls and no lost commit.
The first table has seeds 1 to 3, alternately, on an AMD EPYC virtual machine with 32 cores. Its host was contended: the virtual CPUs waited for it for 2 to 71 s per seed and commit.

| `testbed run --duration 30s` | **`f13a002a`** | `b445def9` |
|---|---|---|
| `cancel-race`, 32 cores, 20 kills: cancels/s | 1,984; 1,994; 1,997 | 1,985; 1,995; 1,997 |
| p99 of all calls, ms; **worse** in two runs | 96; 95; 53 | 85; 76; 60 |
| p99 of cancels, ms; **worse** in two runs | 60; 47; 23 | 46; 43; 25 |
| Peak RSS, MiB | 223; 191; 204 | 414; 248; 328 |
| `failover`, 8 cores, 16 kills: slowest failover, s | 1.11; 0.90; 0.84 | 1.18; 0.85; 0.85 |
| p99 of all calls, ms | 186; 147; 266 | 225; 128; 283 |
| Peak RSS, MiB | 173; 193; 179 | 162; 227; 165 |

In one run of `gray-failures --seed 3` there, a slow leader kept its instance for at most 4.6 s, against a target of 10 s. It had 5 failovers, 5 moves and a p99 of 713 ms for all calls.

The other scenarios ran at `3b026d0` unless stated, on 8 cores of such machines. They had no call in doubt or operator action.

| `testbed run` | Result with three replicas |
|---|---|
| `failover-silent`, at `690bdaa`, seeds 1 to 3 | About 55 takeovers. The slowest took 1.54; 1.35; 1.66 s, and in four later runs on shared cores **1.6 to 2.1 s**. p99 of all calls: 1.0 s |
| `rolling-deploy`, likewise | 76 moves and no failover. p99 of all calls: 51; 58; 47 ms |
| `crash-loop`, at `690bdaa` | No snapshot, and a `stalled_share` of 0.001. The slowest failover took 0.17 s with a majority, and 12.9 s while one was down. p99 of all calls: 16 s |
| `operator`, at `690bdaa` | 101 moves, 96 snapshots, and a `stalled_share` of 0.059. p99 of all calls: 7.9 s |
| `rebuild` | A replica of 5 GB is rebuilt in 39 s. The p99 is 18 ms meanwhile, against 16 ms overall, and the largest node takes 255 MiB |
| `freight --duration 8s`, at `53a9cef` | 322; 322; 312 bookings/s, with 13 ms of CPU each and a p99 of 0.93; 0.87; 0.84 s, HTTP requests and restarts included |
| `backlog-10x`, at `b280d7a` | Drains in 171 s, with a fresh p99 of 24 s |
