# Instances that starve on saturated hosts

## Problem

`fleet` without faults held its rate on 100 one-core hosts, but its p99 was 17 to 42 s, because single instances made almost no progress.

## The first changes

These were made before the cause was known, and none was measured alone on 100 hosts.

- **False broken links** (91757e5, f84c2eb). Every false verdict was about a peer whose TLS handshake was still in progress. Only dials that keep failing now count.
  A run still has up to 31 such warnings.
- **The election timeout** (a21d9eb) reached 10 s, although the longest gap between a node's ticks was 1.7 s. Beyond 2 s, queueing now counts half.
- **Balancing** (01bc0a6). A process on a saturated host gets only its fair share of the core, so its instance moves to a follower whose host would remain twice as idle.
  It has **no measured gain** here: all hosts are busy, a move costs a handshake with each of up to 260 peers, and the best run below had it switched off. With faults it does gain (fleet-failovers.md).

## Causes

A temporary patch logged each process's counters every 5 s, and an eighth of the calls.

- **Handshakes starved.** Each step of a TLS handshake yielded while it held the only CPU slot. A process with 6% of a core takes long to run all its other goroutines once, so the busiest
  started about three handshakes a second and needed a minute for their peers. A first claim of shards needs an answer from every instance of the service, so one such process blocked it:
  after 73 s, 43 of the 45 instances of `tracking` had run no call. Rejected calls are offered again, and made up 60% of all calls sent, which kept the hosts saturated.
  Handshakes now continue for as long as the latest yield took, up to 250 ms.
- **Simultaneous dials** counted as such only if their handshakes ended within 1 s. Otherwise each side could close the session that the other kept. I first took this for the main cause, and it was not.
- **An expired timer skipped the batch delay.** Timers expire during slow commits, so one of the busiest instances delayed 20 of 34 commits, and the average one 96 of 113.
- **The delay was too short** for commits of 20 ms. Its slope now grows with the commit's duration, from 1.6 to 4 ms per queued task, and its limit is 120 ms instead of 40.

## Measurements

Each row is one run without faults: a ramp of 30 s and then 70 s at 33,500 calls a second, unless it says otherwise. No run had a violation. The hosts are virtual machines whose
network runs on their own cores, and took a fifth of one profile. The one-core rows share their hosts, whose median steal time fell from 21% to 12% over the runs, which favors later rows.
Later rows also have the log's io_uring path. All but the rows "as kept" had the counters.

| One core, nodes launched near the start of the load | p50 | p99 | Unfinished |
|---|---|---|---|
| 1b4b58a, 35 s, launched a few seconds after it | 770 ms | 45 s | 185,952 |
| + simultaneous dials, 135 s with changing delays, launched 6 s before it | 211 ms | 11.7 s | 7,261 |
| + the handshakes' share, launched 7 s before it | 190 ms | 2.6 s | 0 |

For the calls from 40 to 45 s, the p99 of those rows was 38, 32 and 3.4 s.

| Nodes launched 30 s or more before the load | p50, ms | p99, ms | CPU µs per call | Idle, median host |
|---|---|---|---|---|
| One core, 1b4b58a, 35 s | 215 | 934 | 2,004 | 6% |
| + both changes to handshakes | 184 | 590 | 1,681 | 8% |
| + both changes to the delay, with a fixed slope of 4 ms and no balancing | 160 | 483 | 1,646 | 12% |
| **One core, as kept** | 168 | 549 | 1,619 | 12% |
| Its floor | 34 | 126 | 593 | |
| **Two cores, as kept** | 34 | 141 | 2,715 | 26% |
| Its floor | 10 | 69 | 957 | 50% |

One host was lost after the load of "one core, as kept", so that row and its floor have the calls of 99 hosts.

In windows of 15 s within one run, the mean commit took 20 ms with the old delay, 19 ms with the higher limit, 19 ms with timers too, and 17 ms with the slope of 4 ms and batches of up to 50 ms.
A fixed period of 60 ms between commits had a p50 of 240 ms, in a run with a slow start.

The delay's changes cost nothing measurable elsewhere. The p99 in ms of three alternating runs of 5 s on a quiet machine, at the same CPU per call:

| Benchmark | Before | After |
|---|---|---|
| `capacity --rate-factor 4`, 4 cores | 60; 53; 34 | 42; 51; 48 |
| `capacity --rate-factor 6`, 4 cores | 73; 64; 59 | 52; 57; 50 |
| `sparse`, 8 cores | 25; 27; 22 | 25; 21; 23 |

## What remains

**Both targets are missed:** 549 ms against 500 on one core, and 141 ms against 100 on two. After a start under load, one instance on a host without idle time still
had a median latency of 30 s, so G11 keeps its assumption. That run preceded the changes to the delay. Next I would try:

- Balancing only toward a host that keeps 20% idle time.
- Holding the calls for a shard whose claim is pending, instead of rejecting and offering each again every 2 s.
- Fewer handshakes. A node makes about 250 at its start, and none resumes a TLS session.
- Fewer packets and syncs on two cores, where a call has 10 and 4.
