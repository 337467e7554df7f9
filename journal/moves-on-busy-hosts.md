# Moves on busy hosts

## Problem

`fleet` with its faults had 267 voluntary moves for 66 failovers on 100 one-core hosts that were 95% busy, and two instances stalled for minutes. The logs have 226 departures of nodes:

| Departures | Stated cause | Real cause |
|---|---|---|
| 164 | A broken link | All but one named one of 12 starved nodes. Six of those shared a host that lost 66% of its time to its hypervisor. No link was broken |
| 20 | Slow, before the load | The handshakes of the start. The instances had no calls |
| 21 | Slow, under load | Half were on one host whose calls took twice the fleet's median. Its nodes left, returned after their hold, and left again |
| 21 | Slow, after the load | The testbed's check competed for the core, while the other hosts had become idle |

The stalled instances own their service's busiest key. Their hosts had no idle time, and a process gets an equal share of such a core, whatever it needs. One made 143 commits in 330 s.
Its followers' probes found the same share, so the score saw no better node. Only the balancer knows idle time, and it needed the whole budget, which the false departures had spent.

## Rules

- **Under congestion a link must stay broken,** for 3 s for each timeout factor above 1, times the nodes that miss the peer, divided by the peers that this node misses. It then needs the budget.
  Ignoring congested peers altogether would leave a real fault for ever if that end cannot move.
- **A node that is short of CPU leaves only if its writers wait much longer than the reference.** The probe describes a process that wants a whole core. Below 5% of a core it leaves anyway.
  My first version applied this only on busy hosts. A burst of another process on an idle host then still moved two idle instances, since the load is 4 s old.
- **It stays away while its host is busy,** and the node congested, for up to 10 minutes. Without the second condition, idle-priority work kept a node away.
- **A node that lags on a busy host balances within 5 to 20 s,** and needs only one move of the budget. The target must still have the idle time.

I rejected adding the writer's delay to the score. A follower with the same share of a core but less demand looks healthy, and the lagging instance then saturates it too.

The new tests found two older bugs. The balancer chose a delegate for an instance that had already left its penalized node, which moved it once more between the followers.
And from a timeout factor of 5, a broken link within a service was never noticed, because a node was forgotten after 10 s and suspected only after 11.

Two later changes have only tests. A node with over 100 links waits a further 25 ms for each, up to 10 s: on 1,000 hosts, the first packet on an idle path can take seconds, and one link carries
few of its calls. And for 2 minutes after a CPU probe, only a long delay starts another, since the probes took 2.4% of every core in a saturated model.

## Result

One run of `fleet` without faults on 100 other hosts, with 14% idle time and half the steal: 9 moves against 51, and no broken link.

With faults, one run had 134 moves for 69 failovers and a p99 of 4.9 s. A second, on hosts with 15% steal and up to 58%, had 200 for 70 and 13.4 s. About 75 of those were the balancer's, half of them in the first 35 s,
and it took up to four instances off one host where fewer might have done. One host lost its instances three times: once all had left it was idle, so all returned together.
Each node now waits for a random 8 to 120 s of idle time. That has only a test.

**The p99 of 2 s is missed.** The outage alone makes 0.5% of the calls slower, and the 40 s after it and the partition each add as much. Those need CPU time that hosts with 10% idle time do not have.
