# A fleet on saturated one-core hosts

## Problem

`fleet` gives each call 3 ms of one core, for caller, callee, load generator, kernel and network. On 10
one-core virtual machines with 6 instances each, the first version held the rate with a p50 of 125 ms and no
idle time. At 30% of the rate the cores were still 50 to 65% busy.

A system-wide profile divided the busy time into our user code (34%, no symbol above 1.5%), our system
calls (23%), the threads of a journalled ext4 on a loop device (25%), and the hosts' user-space network
tunnel (12%). There were 150 context switches per call. On 100 hosts the tunnel's share is about 30%, and
the hypervisor takes a further 12 to 25% as steal time.

## CPU: what was tried

Each row is one run of 16 s on 10 hosts, so differences of under 10% are noise. A saturated host batches more, so
a gain shows as more syncs per call and more idle time as much as in CPU per call. The groups ran on different hosts or builds.

| Change | CPU µs per call | Syncs per call | Idle | p50 ms | p99 ms |
|---|---|---|---|---|---|
| None | 1,819 | 1.69 | 1% | 97 | 414 |
| At least 8 ms between commits | 1,854 | 1.20 | 2% | 115 | 631 |
| Commits of all instances on one 10 ms tick | 1,854 | 0.97 | 4% | 119 | 598 |
| `GOGC=400` | 1,829 | 1.37 | 1% | 154 | 795 |
| | | | | | |
| None | 1,820 | 1.36 | 1% | 143 | 901 |
| `fdatasync` on a zero-filled WAL, one write per commit | 1,817 | 1.76 | 3% | 104 | 512 |
| The same with `SCHED_BATCH` | 1,771 | 1.76 | 4% | 85 | 598 |
| The same with `GOMAXPROCS=2` | 1,906 | 1.45 | 2% | 117 | 795 |
| The same with a timer slack of 2 ms | 1,505 | 2.50 | 12% | 44 | 227 |
| The same with that slack and an 8 ms tick | 1,485 | 1.51 | 22% | 40 | 295 |
| | | | | | |
| None | 1,731 | 1.96 | 5% | 60 | 244 |
| Raw socket and lock calls | 1,675 | 2.12 | 6% | 62 | 242 |
| The same with a raw `fdatasync`, as a bound | 1,387 | 3.06 | 16% | 25 | 168 |
| The same with the adaptive batch delay | 1,414 | 1.92 | 23% | 26 | 91 |
| | | | | | |
| Raw socket and lock calls, and the sync on its own thread | 1,527 | 2.37 | 8% | 47 | 223 |
| The same with the adaptive batch delay (kept) | 1,445 | 1.74 | 19% | 37 | 178 |

I expected fewer commits to be the answer. Halving them saved nothing, and context switches stayed at 20,000 a
second. Timer slack gave the cause away: Go's `sysmon` thread sleeps in steps of 20 µs after each system
call of an idle process, and made 31% of all switches. Only once it stays asleep does a batch delay pay.

On 100 hosts without faults, in one run of 20 s each:

| Change | CPU µs per call | Idle | p50 ms | p99 ms |
|---|---|---|---|---|
| None | 1,551 | 14% | 60 | 492 |
| Lone acks after 30 s instead of 2 s, keepalives after 5 min instead of 15 s | 1,551 | 16% | 58 | 471 |
| The same with a batch delay of up to 24 ms instead of 8 ms | 1,552 | 18% | 57 | 344 |
| The same as the second row with a timer slack of 1 ms | 1,416 | 21% | 53 | 414 |

The later acks and keepalives removed 6% of the context switches, and are kept as 15 s and 2 min. A delay of 24 ms on
three commits would by itself exceed the latency target. Timer slack belongs to the host, not to a library.

## Two collapses

The first run on 100 hosts never drained: 108,487 of 10.5 million calls were unfinished. It also reported two
violations: an abort hook that had not run for a call that failed as the run stopped, and more one-sided outcomes than
the summaries can list. A stop with that many open calls explains both, but the summaries cannot prove it.

1. **Handshakes expired together.** There were 372,000 dials for 43,000 connections. An instance that gets 7%
   of a core needs seconds for the handshakes of its 200 peers. Their steps shared one FIFO queue, so all advanced together,
   passed the 3 s timeout together, and were dialed again. The oldest handshake now goes first, and the timeout is 10 s.
2. **A fixed batch budget bounded throughput.** In the next run, two hosts still had a p99 of 140 s, and the samples of one
   instance came 30 s apart: that was the length of its input queue. A batch worked for 5 ms of wall time and then
   committed, which on a shared core takes tens of milliseconds. The budget is now at least twice the mean commit time.
   I deleted that run's history before one host's summary was collected, so it has no merged verdict.

With both changes, and the gains above, the fleet drained with no violation at a p99 of 631 ms. They were not measured singly.

## What is left

Handshakes now also yield to the writer between their steps, and the writer yields before each batch. The next complete
run had a p99 of 532 ms, and the outage's backlog drained in 73 s against 75 s, so neither shows a gain above the noise. A run in
between, with only the first change, drained it in 42 s but lost a host, and has no merged verdict. In each run, about 6,600
sessions still time out and 6,100 are replaced. I did not find out how many of those the injected faults explain.

Three instances per host instead of six, at the same rate on 10 hosts, gave a p50 of 17 ms and a p99 of 67 ms at
1,174 µs per call, against 30 ms, 172 ms and 1,440 µs (the latter with `GOGC=400`).

Two runs counted slightly fewer refusals than replayed calls (1,422 of 1,423, and 1,683 of 1,687). The first had no violation.
`replay-accounting.md` has the causes.
