# Failovers in `fleet`, and a lost zone

## Problem

`fleet` must keep its guarantees while five of 100 hosts are destroyed at peak, and while one of three zones is gone for 30 s. On two cores, a failover should take 3 s and the p99 be 150 ms.

Five random hosts hold two copies of some instance in 1,952 of 2,000 draws, and that instance then needs `force`. No placement of three copies avoids that, so the runs use a draw that keeps every majority.

## Runs

Each row is one run on 100 virtual machines. All but the first had a temporary patch that logged each takeover's steps, counters every 2 s, and a sample of the calls.
The hosts differ between rows, so only the columns that a change explains are comparable. None had a violation, an unfinished call or a lost commit.

| Hosts and build | p50, p99 | Slowest failover with a majority | Destroyed hosts' instances: opened; open to first result; served (medians) | Handovers for a broken link |
|---|---|---|---|---|
| One core, 47ec827 | 516 ms, 93 s | 278 s | | 10 |
| Two cores, 47ec827 | 81, 397 ms | 14.7 s | 2.07; 0.56; 3.65 s | 31 |
| + fewer probes, half the timeout, an early announcement, varying batch delays | 83, 315 ms | 5.2 s | 1.23; 0.72; 3.07 s | 34 |
| 90bbc68: + the handover rules and no directory sync, without the early announcement | 96, 348 ms | 5.0 s | 1.23; 0.54; 2.91 s | 98 |

From the third row on, the testbed judges an instance by its placed nodes (relaxed-checks.md), and reads its old rows with less copying. The 14.7 s were a handover that counted as a failover.
The slowest real takeover of that run took 11.6 s, on a host that lost 43% of its time to the hypervisor, and the next 5.2 s.

## Each change

- **The election timeout** grew with queueing from 7 ms on, so hosts that were 80% busy waited for up to 2 s. Queueing now counts half everywhere, which opens an instance 0.84 s sooner.
  A third failed `TestOverloadCausesNoElectionAndNoDemotion`.
- **Probes.** On the host with 43% steal time, greetings took 19% of the processes' samples and inbound handshakes 16%: each of hundreds of peers probed it five times a second, and dialed it for a test.
  Probes now slow down with the peer's timeout factor and its silence, and a peer that still sends gets no test dial. In the simulator that is at most 60 frames instead of 319.
  On one core, control frames then took 5% of a starved process. It still starved, so I was wrong to take the probes for the cause there.
- **Two mistakes in that change** caused false broken links. The backoff left no probe between a partition's end and the verdict. Then the interval followed the reporters' factor, which can fall
  within a test: 101 of the last run's 106 verdicts followed at most two probes. 72c536c fixes that, and **has run only in the simulator.**
- **A handover that has begun continues.** The wait before a voluntary move depends on the congestion, so a leader often stopped its kernel, lost its successor and opened the instance again, up to three times.
- **No voluntary move for 4 s after a silent leader.** The winner of the election passed the instance to the other follower at once, since the dead node still looked preferred.
- **A congested node reports a handover at once.** Its successor had counted a failover.
- **No directory sync in a takeover.** I suspected it of the opens that take 0.9 s. Timed beside 1,595 takeovers it took 2 to 3 ms at the median and 137 ms at most, so it was not the cause.
- **Announcing the new leader before `Setup`** was removed again. The handshakes then delayed the commits of `Setup`: 0.72 s to the first result against 0.56 and 0.54.

## The tail

Windows of 7 s within one run multiplied the batch delay's limit. Each cell is the median p50 and p99 of its windows, in ms.

| Run | 0 | 0.4 | 1 | 2 | 4 |
|---|---|---|---|---|---|
| With faults, 14 windows each | | | 82, 268 | 79, 263 | 80, 256 |
| Without, 3 windows each | 72, 215 | 65, 194 | 64, 190 | | |

The optimum is flat, so the delay stays. Four times the delay saved 20% of the commits, and only 6% of the CPU. A host spends 28% in programs, 44% in the kernel and 5% stolen, and even calm windows miss 150 ms.
b86e48c had 34 and 141 ms on other hosts, with 4 syncs a call against 2.9 and less CPU. I did not run both builds on the same hosts, so a regression is not excluded.

## Balancing stays

Two runs of `fleet --duration 165s` on the same one-core hosts, in this order:

| | Calls/s | p50, p99 | Unfinished |
|---|---|---|---|
| Without balancing | 31,638 | 631 ms, 125 s | 60,824 |
| With it, and 93 changes of the preferred leader | 33,537 | 496 ms, 47 s | 0 |

A process on a host without idle time gets 6% of the core. Its goroutines then wait for seconds, it commits every 5 to 10 s, and its clients pile up. Only a move ends that. On two cores, balancing acted 2 to 5 times a run.

## A lost zone

A rehearsal on one machine copied a database when the zone returned. The last node to start had been silent for 30 s, its host refused connections, and no other node was down any more, so it looked like a
process that had crashed alone. A single host that reboots for over 20 s looked the same. Both now get 20 s from the return of the others, or from the boot.

On 100 hosts, no snapshot was sent. The median instance had its first result after 2.6 s in the partition and 2.1 s after the power loss, and the slowest served its waiting calls after 10.8 and 10.0 s. The faults took
0.6 and 1.2 s to reach all hosts, which counts. Each remaining host opens three instances while it takes half as much load again. This was one attempt, and it had 152 handovers for broken links, before 72c536c.

## Next

- A takeover needs about 400 ms of CPU for its handshakes and waiting calls, at the fifth of a core that a process gets. Sessions that survive a takeover would save part of that.
- The calls that wait for an instance are served up to 1 s after its own, when their callers have failed over too.
- A placed node that is slow at the first start is replaced by a spare, and gets an empty snapshot afterwards. That happened 0 to 12 times a run, and counts in `snapshots_sent`.
