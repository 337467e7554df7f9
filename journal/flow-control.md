# Flow control

The pacer of this entry was later replaced by a congestion window; see [overload.md](overload.md). [backlog-pacing.md](backlog-pacing.md) has the current pacer.

## Problem

The baseline gave each connection a fixed window of 1,024 calls per method and lane. With 100 senders
and 15 instances that is 1.5 million calls of credit, so the first `testbed run backlog` sent the whole
backlog at once. It drained quickly, but fresh calls had a p99 of 5.2 s, and calls to another service
3.5 s. The damage is not only at the callee: the results flood the senders' writers too.

## Policies

| | Policy | Commit |
|---|---|---|
| A | Fixed window | 917667b |
| B | The callee grants turns from a fixed budget, in FIFO order, and pauses while its runs queue | 1a95d1d |
| C | B, and the turns are paced by their own delay | 7cc0345, tuned in 66bd597 and de43f56 |

I did not build equal shares of one window. A small budget split among 3,000 senders is less than a
call each, and a window has to be revoked. A turn is spent once and expires, so loss needs no special case.

An idle 32-core AMD EPYC virtual machine with one disk ran the `backlog` scenario with its 525,000
calls queued in 7 s. The policies alternated. B was built as C with the pacer's delay removed; C is 53cd2a0.

| | A | B | C |
|---|---|---|---|
| Drain, s | 7.8, 7.6, 7.9 | 5.4, 4.6, 5.9 | 17.3, 20.0 |
| Fresh p99, ms | 4,522, 4,588, 4,030 | 680, 639, 729 | 11, 18 |
| Other service's p99, ms | 3,473, 3,703, 3,637 | 340, 299, 512 | 11, 13 |
| Cancel p99, ms | 1,294, 1,589, 1,294 | 109, 128, 190 | 8, 10 |
| Last connection's first result, s | 3.9, 4.1, 3.6 | 2.4, 2.6, 2.5 | 1.7, 1.9 |
| Peak RSS, MiB | 130, 132, 125 | 48, 51, 50 | 46, 44 |

Turns alone bound memory and cut the p99 by a factor of 6. B still leaves no idle core, because the
callee's own queue does not show the senders' writers or a shared disk. Pacing gains the other factor
of 50 and triples the drain time. I chose C: a backlog that has waited 10 minutes can wait 14 s more.

`bench dense` does not pay for it. With a standing window of 1,024 calls it did 55,200, 59,600 and
44,400 calls a second; alternating, with 64 and leases, 56,000, 45,300 and 57,300.

## Tuning the pacer

One run each. In these, every late turn cut the rate by up to a third.

| Minimum and initial rate | Growth per 64 calls | Drain, s | Fresh p99, ms |
|---|---|---|---|
| 2,000, 4,000 | 1/16 | 9.4 | 75 |
| 1,000, 2,000 | 1/16 | 10.6 | 30 |
| 1,000, 2,000 | 1/48 | 14.1 | 18 |
| 1,000, 2,000, capped at 2,500 | 1/16 | 19.0 | 13 |

A fixed cap suits only this machine and this backlog. I took the slow growth, with a minimum of 1,500
so that 15 instances still drain 500,000 calls in about 30 s when every sample is late.

## What failed

- **A decrease per late turn** collapses the rate, since one queue delays many turns. A unit test with a
  bottleneck of 50,000 calls a second reached 6,600. The rate now halves once per round trip.
- **Halving on any late turn** then failed the simulation of 3,000 senders and one instance: turns had
  one call, some turn was always late, and 400,000 calls were open after 30 s. The 40-sender variant
  had passed. A quarter of 64 calls must now be late.
- **Pacing a single caller** made 100,000 long calls take 37 to 42 s to start. It has one turn at a time
  anyway; unpaced they take 8 s (both on a busy machine).
- **Priority in the run queue was not enough** for 50 ms handlers, because the backlog held every slot.
  In the simulator the fresh p99 was 103 ms. It is 8 to 9 ms with a few spare slots; that change also cut
  the time in which a queued call may take the fresh lane from 2 s to 1 s, and the scenario's calls were
  spread over 2 minutes instead of 20 s, so I do not know the gain of each.
- **Probes** after 20 ms answered overload with more load: 1.2 million under A. TCP loses no message, so
  the shortest timeout is now 200 ms until a connection has lost one. Under C there are none.
- **Dials.** Without routing keys, 3,000 senders dialed all 15 instances each second: 30 million dials in
  10 minutes. Dialing those outside the subset every 2 s leaves 17 million.
- I suspected the kernel of the 168 MiB at the sender of a million calls. It is the test application,
  which watches 8,192 calls after a restart: that sender alone peaks at 172 MiB, and at 44 MiB without them.

## A suspected regression of the drain

One pair of runs had the second release at 27.6 s against 23.1 s for `368a1f4`. Three alternating pairs with the calls queued in 13 s, on
tmpfs and 6 shared cores, do not confirm that. I did not repeat `backlog-10x`.

| | `368a1f4` | Second release |
|---|---|---|
| Drain, s | 36.1, 32.2, 32.2 | 32.5, 31.4, 31.3 |
| CPU µs per call | 373, 367, 382 | 352, 340, 377 |
| Fresh p99, ms | 315, 223, 190 | 150, 141, 190 |

The pacer bounds the drain, not the cost of a call. In a log of every turn, the median rate was the minimum of 1,500 for the first 27 s,
which is 22,500 calls a second for 15 instances. The instance with the busiest keys then finishes alone. On a larger machine, the drain time therefore
measures how often other work makes a turn late.

I guessed that a turn of 64 calls looks late only because the shortest turn had one call. That was wrong: such a turn takes 1.2 ms without a
queue, against a threshold of 4.1 ms. The cores were saturated, and the delays were real, so I left the pacer as it is.

## One unexplained stall

One of three `backlog` runs at `2873e09` had a progress time of 12.5 s instead of 2, and the whole run took 11 s longer. I had not kept its logs.
It did not recur in 41 runs at `046b3c9`, 35 of them shortened, and reading the dial, handshake and wake-up code found no wait of that length.
A freeze of the virtual machine followed by a step of its clock would look the same, since the supervisor ends the outage by the monotonic clock and
the analysis uses the wall clock. That is a guess. The fleet's progress times of 8 to 9 s, on saturated cores, were not traced either.

## Limits

- On a host that other programs saturate, the pacer stays at its minimum and cannot protect latency.
- The minimum delay is per method, not per caller, so distant callers among near ones look like congestion.
- The simulator charges no CPU time. It shows admission, fairness and resends, not real latency.
