# One health score decides leadership

## Problem

At b445def9 only silence, a sync of a second and a broken link moved an instance within seconds. These were measured with real processes in network namespaces:

| Fault on the leader | Result at b445def9 |
|---|---|
| Syncs of 200 or 500 ms | It stayed, at a p99 of 1.2 or 10 to 17 s, without a warning |
| A round trip of 200 ms; 200 kbit/s | It stayed, at a p99 of 0.6 s; 20 s |
| 1.5% of a core | It moved after 28 s |
| Paused for 3 s of every 6 s | 5 or 6 failovers in 40 s |
| The preferred node's syncs take 450 ms | 9 failed handovers in 40 s, each of which stopped a healthy leader |

Each timeout adapted to the node's own mean, so a slow node became its own standard.

## The rule

A node adds its sync time, the round trip to its nearest peer, its waits for a CPU and its recurring interruptions. It compares that with the score that a majority reaches without it,
in its groups that commit or read. The node judges itself, and reports the result as the penalty that broken links already used. So b445def9 leaders respect it, and all leaders sort alike.

| Choice | Alternative, and why not |
|---|---|
| Scores travel in a replication frame that leaves anyway, with an echoed timestamp | The nodes' reports: each change goes to every node of the service. The existing ping waits for up to two ticks, and cannot see 200 ms. An immediate pong costs a packet, and packets are the fleet's largest cost |
| The reference is the slowest node of the best majority | The fastest follower: with two slow disks of three every commit needs one of them, so the move gains nothing |
| Only active groups count | All peers: an idle one has no recent sync, and looks fast while every disk slows down |
| Three times plus 60 ms, or twice plus 250 ms | Only the first: a host with 60 competing processes beside hosts with 12 kept its instance, at 5 to 6 times their p99 |
| One pause moves nothing for long. A second within 16 s is a fault | A hold after each failover: `TestInstanceStaysWithTheNodeThatReplacedItsUnresponsiveLeader` requires the return after each of eight pauses, 19 s apart. So pauses that rare still fail over each time |
| The first hold is 30 s | 15 s: 200 kbit/s suffices for a follower, so the instance returned after 25 s and left again |

## Results

The same scripts on four shared cores, often five at once, over the commits of this change. Times run from the fault until another node runs the instance.

| Fault | Result |
|---|---|
| Syncs of 200 ms | 6.8; 3.6; 6.7; 7.4; 6.1 s |
| A round trip of 200 ms | 4.7 s, and once 15.6 s before the change to the peers' probes |
| 200 kbit/s, in the final version | 11.4; 9.5; 5.8; 5.8; 6.6 s. The verdict takes 4 to 6 s, and the transfer crosses the full link. In the slowest run its first attempt timed out |
| 1.5% of a core | 3.6; 4.1; 3.6 s, without a return in 80 s |
| Paused for 3 s of every 6 s | 2 failovers in 40 s |
| The preferred node's syncs take 450 ms | No handover in 40 s, in five runs |
| `gray-failures`, one run | At most 4.5 s on a slow node, 5 failovers and their 5 returns |
| `overload-replicated`, one run | No move |

## CPU needed a probe

I expected the lateness of ticks to suffice. It finds a starved leader in 4 s. But once that node runs nothing, the scheduler serves its short wake-ups at once: the instance returned three times in 80 s,
at a p99 of 1.3 s. A tenth of a core was not found at all before the balancer acted, at 31 s. And followers under the same quota as a saturated leader look idle.

So a suspect computes for 50 ms, and so do its peers if that explains its score.

| Probe | Result |
|---|---|
| The thread's own running time | It also waits for the process's other goroutines, so a busy leader cannot use it |
| `schedstat`, `cpu.max` or pressure files | Not built. Each misses some limit: a stopped process, a hypervisor, or another system |
| **The process's CPU time against the elapsed time** | Kept. 1.5% of a core: moved after 3.6 s, and stayed away. A tenth: 7.7 s |
| Peers probe for any long round trip | On a busy machine their waits raised the reference, probably the reason why a link of 200 ms once took 15.6 s. They now probe only if the suspect's own probe has waited |

It costs at most 0.5% of a core on the nodes involved. A process that uses three quarters of its cores is not short of CPU, and its instances would slow the next node too, so it keeps them.

## Successors

- A leader skips a follower whose acknowledgements take much longer than the other one's. That covers catching up, a b445def9 node, and the 3 s before a restarted node's verdict.
  My first version counted the first acknowledgement after a restart, which includes the downtime, and delayed the return in an idle group by 3 s.
- A failed transfer blocks that node for 20 s, doubling. Kept per term, the count was lost whenever the late successor started an election. Applied to a slow leader's own failures, it probably caused moves of 17 and 27 s at 200 kbit/s.
- A healthy leader hands over only to the first choice, and nobody takes an instance while the first lock spreads. The start of `fleet` had about 700 such transfers, often three per instance.

## On 100 saturated hosts

Two runs of `fleet` without faults had 56 and 51 moves under load, and the second a p99 of 17.6 s. The logs show:

- **A node took 12 to 47 s from its verdict to the transfer.** Its engine stopped only then, probably because the handover waited behind the writer's queue. A slow node now abandons the kernel after 3 s.
- **The verdict came up to 40 s after the load began.** One likely cause: a leader that commits every 12 s had no active group. That window now grows with the waits for a CPU, up to 10 s.
- **Open:** the handshakes of the start, 55 s before any load, caused dozens of departures, which spent holds and budget. An instance that saturates any host moved twice, and then stayed because all its nodes were held.
  A node whose host recovered because it had left got its instance back after the hold. Starved nodes are often described as pausing.

**Neither change has run on those hosts.**

## A link of 200 kbit/s

The script's link has a burst of 20 kB and barely less than the load needs, so the score passes its threshold only 3 to 5 s after the fault, and in some runs falls below it again. Seconds until the move, eight runs at once:

| The slow node waits for its final commit for | Runs |
|---|---|
| 3 s | 6.1; 7.2; 7.2; 8.2; 9.2; 10.2; 11.2; 13.8 |
| **1.5 s** | 6.6; 6.7; 6.7; 7.7; 8.2; 8.7; 8.7; 13.8. Again: 6.2; 7.2; 7.7; 8.2; 8.7; 9.2; 9.7; 10.7 |

**So one run in eight still misses 10 s.** In that of 13.8 s the score was between 45 and 180 ms for 6 s, and the move took 1.3 s. I did not try a lower threshold, which would move instances between healthy zones.
In three of eight runs the successor, and in more a caller, then took the full link for a broken one and handed over too. A slow node now advertises the highest timeout factor.

## A full disk is no interruption

`full-leader-fails-forwarded-submit` failed in one of five runs on a loaded machine: `status` called a node with free space slow for over 60 s. I first suspected the handovers of another node's full disk, but
transfers never count. The node's own log had been full for over a second, twice within 16 s, and each counted as a stalled log: 250 ms on the score, the advice to look for pauses, and a hold that the
next such pair doubled to 60 s. A full disk already moves the instances for as long as it lasts, so neither the stall nor a failover counts while the log is full.

## Committing without the leader's disk

Not built. SQLite's commit would precede the leader's log, so after a crash the database could be ahead of it, which recovery and the restart proof exclude. The WAL and its checkpoints use the same disk.
The gain is the 3 to 6 s until the instance has moved.

## What it replaced

| Before | Now |
|---|---|
| A hold for broken links, which doubled with each report | One hold for links and slowness, which doubles once per relapse |
| Candidates, acceptance, settling and an interval per instance for balancing | [The budget](move-budget.md) |
| Ranking followers by their index and latest response | Their [measured delay](replication-shipping.md#the-fastest-follower) |

The detector of a stalled log stays, because a failover after 1.2 s cannot wait for a verdict. So do the timeouts of a hung kernel, which are about one instance, and the backoffs of moves, which existing tests fix.
The score itself and the transfer's backoff are new. The product grew by about 700 lines, including the budget.

## A fragile test

`TestOverloadCausesNoElectionAndNoDemotion` failed on 21 of 40 other seeds before any change: the baseline of a commit's duration drifted up so fast that nine minutes of overload counted as normal.
Not decaying the estimate while a commit waits left 4 failures, and lengthened the timeouts of every busy node. Halving the drift left none.

## Every detector and penalty, and what its removal breaks

Each was switched off alone, and the simulator's tests of links, moves and slow nodes were run.

| Mechanism | Without it |
|---|---|
| Missed heartbeats start the test of a link | `TestBrokenLinkBetweenBusyNodesOfOneServiceIsNoticedSoon` fails |
| The backoff after a failed transfer | `TestFailedTransferIsRepeatedEverLessOften` fails |
| The backoff after a regained leadership | `TestBrokenLinkShortensMoveBackoff` fails |
| No move for 4 s after a silent leader | `TestInstanceStaysWithTheNodeThatReplacedItsUnresponsiveLeader` fails |
| No move for up to 30 s under congestion | Only the test of that delay fails. It stays, since a move during a backlog repeats the handshakes |
| A node that its own work saturates keeps its instances | `TestInstanceThatSaturatesItsNodeStays` fails |
| No move just after the preferred node's exit | Nothing fails. **Removed:** a healthy leader hands over only to the first choice |
| A long queue counts twice towards the verdict | Nothing fails. It stays for the real link of 200 kbit/s, which is already near its limit |
| No broken link to a node that receives a snapshot | Nothing fails. It stays for the real link of 100 kbit/s, which I did not rerun |

I did not switch off the election timeout, the stalled log, the hung kernel, the record's suspicion, the score with its probe, the balancer, the budget or the accept gate. Each is the only one for its fault.
Against b445def9, four overload controllers and delays and two penalties went, and the score, the budget, the transfer's backoff, the accept gate and the takeover's priority came. **So their number has hardly fallen.**

## A link of 200 kbit/s, traced

A log of the score on each tick showed three phases. The link's burst hides the fault for 3 to 6 s. The round trip then grows by about 200 ms a second, and the verdict took 2 to 2.5 s.
By then the link dropped packets, so the final commit used its whole 1.5 s, and the transfer waited up to 2.7 s for retransmissions.

A tick in which the round trip has grown by an eighth now counts three more times. One step, as from a changed route, does not.

| Seconds until the move, eight runs at once | Fastest; median; slowest |
|---|---|
| Before, 15 runs | 6.9; 8.6; 10.5 |
| After, 16 runs | 4.6; 7.2; 8.4 |

## The count

The issue was to have fewer mechanisms than b445def9. **That is missed.** I count what has its own state and threshold.

| | In both | Only in b445def9 | Only now | b445def9; now |
|---|---|---|---|---|
| Failure detectors | Election timeout, stalled log, test of a link, the record's suspicion, hung kernel, unresponsive replica, crashed node | | Health score, CPU probe, [unacknowledged packets](unreachable-hosts.md) | 7; 10 |
| Penalties and delays of moves | Hold, hung kernel, regained leadership, silent leader, congestion | The preferred node's exit, the balancer's interval | Idle host, failed transfer, budget, a link under congestion, the first election | 7; 10 |
| Overload controllers | The nine that remain of [that table](overload-controllers.md#each-controller-alone), the drain's pacer, the interval between commits | Frames per batch, throttling until the first lift, holding a `Demand` | Accept gate, takeover priority, [backoff during a restart](restarted-services.md) | 14; 14 |

None was removed after the table of removals above. The next candidate is the double count of a long queue, which the rule for growth may have made redundant.
