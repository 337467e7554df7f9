# The tail of `fleet`

## Problem

`fleet` on 100 one-core hosts had a p99 of 137 ms against a target of 50, and a slowest restart of 2.4 s against 2 s.
fleet.md blamed a CPU quota, but did not know which calls were slow. This entry continues it.

## Who is slow

The history already has timestamps for each call: scheduled, in the transaction, committed, in the handler, result sent, in the hook,
and seen. A temporary tool joined a sample of them across hosts. From 141 s on 100 hosts with faults, where 11.9% took over 50 ms:

| Cut | Result |
|---|---|
| Time | The p99 of 3 s windows is 100 to 130 ms before the first partition, and 137 ms over the run. Only the 3 s after the outage reach seconds |
| Kind | Slow: 10.0% of short calls without a key, 11.8% with one, 16 to 18% of long calls, 6% of cancelled ones |
| Caller's host | Slow: 3% on the best, about 9% on the median and 51% on the worst. They are 40%, 24% and 8% idle |
| Stage of a slow call, ms | Wait for the first batch 19, its commit 14, network and callee's wait 28, commit 7, network and caller's wait 18, commit 11 |

So it is not the faults, first connections or credit. Every stage is three to six times as long as in the other calls, because whole hosts
stall. Retried calls are not in this figure at all.

## What a host pays for

A C program measured how much time each kind of work takes from a spinning thread of idle priority. Means of 20 hosts:

| Work per second | Share of the core | Of that, in pauses over 4 ms |
|---|---|---|
| 250 timers, as in all rows | 7% | 0% |
| 500 writes of 16 KB, each synced | 18% | 0% |
| 1,000 of them; the same with 4 KB | 24%; 24% | 0% |
| 500 packets sent and as many received | 26% | 8% |
| 1,000 of each | 34% | 13% |

**The pauses come from packets, not from the disk.** A commit is already one write and one `fdatasync`. The loop device turns that into
2.5 requests, whatever the size, the folio size, `O_DIRECT` or `O_DSYNC`, and none of those changed its cost beyond the noise.

The profile of a host at the full rate, after the changes below, as shares of the samples:

| Share | Where |
|---|---|
| 21% | The writer: application functions and frames 9, records and commit 6, sending 4 |
| 14% | Syncs: our thread 5, the kernel's workers 9 |
| 13% | The hosts' network tunnel and its kernel worker |
| 7% | The Go scheduler and poller 4, socket reads 3 |
| 3% | The testbed's arrivals, clients and fault layer |
| 3% | The hosts' own memory monitor, in bursts of 10 to 30 ms about twice a second |
| 1% | Go's garbage collector, its monitor thread and checkpoints |

## A burst every two seconds

Folded by time, 2 to 3% of calls are slow in most of each 2 s, and 20 to 35% in one fifth of a second, the same on all hosts. The testbed
sampled every 2 s, so I blamed that, and made its samples rarer and random. **That was wrong: the burst stayed.** In those 200 ms the tunnel
receives three times its usual messages and our processes do no more than usual. I infer that it contacts all 99 other hosts every 2 s. On
20 hosts no such period shows. That is why gains on 20 hosts did not carry over, and why the floor has a p99 of 67 ms on 100.

The burst also misled my method. With an even number of variants in windows of 3 s, every second variant met more bursts, and one change
seemed to gain 20 ms instead of 4. The tables use only the last 2 s of each window.

## Each change alone

As in fleet.md, a temporary patch switched between variants within one run. Each row has 3 to 6 windows, and each group is one run on
its own hosts, without faults. Differences in p99 of under 10% are noise. A row that starts with + adds to the one above it.

| Variant | Packets/s | Syncs/s | Idle | p50 ms | p99 ms | Over 50 ms |
|---|---|---|---|---|---|---|
| 20 hosts, second release | 1,029 | 630 | 29% | 18 | 78 | 3.6% |
| + **the batch delay on a timerfd** | 1,034 | 708 | 27% | 16 | 69 | 3.1% |
| + **the testbed's arrivals on a timerfd** (A) | 1,026 | 758 | 29% | 14 | 55 | 1.5% |
| A with Reno in place of BBR | 1,030 | 756 | 28% | 14 | 71 | 3.4% |
| A with a fixed delay of 4 ms | 1,043 | 561 | 31% | 20 | 67 | 3.0% |
| + delays that end on the kernel's tick | 1,034 | 497 | | 22 | 78 | 4.4% |
| | | | | | | |
| 20 hosts, second release | 1,041 | 623 | 29% | 18 | 51 | 1.2% |
| A | 1,033 | 733 | 28% | 15 | 62 | 2.1% |
| A with datagrams | 696 | 850 | 34% | 10 | 36 | 0.3% |
| | | | | | | |
| 100 hosts, second release | 1,068 | 581 | 26% | 21 | 111 | 9.0% |
| A | 1,075 | 690 | 24% | 18 | 119 | 9.5% |
| A with **a callee on the same host** | 969 | 695 | 26% | 16 | 115 | 7.7% |
| A with **finer routing** | 1,040 | 675 | 25% | 18 | 102 | 7.5% |
| A with both (B) | 951 | 710 | 26% | 16 | 100 | 6.2% |
| + the latest callee is preferred for 50 ms (C) | 961 | 706 | 27% | 16 | 99 | 6.5% |
| C with immediate TCP acks on idle connections | 974 | 703 | 25% | 16 | 114 | 7.7% |
| C with `SCHED_BATCH` on the sync thread | 963 | 698 | 27% | 16 | 97 | 6.3% |
| C with datagrams | 670 | 794 | 31% | 11 | 68 | 2.4% |
| | | | | | | |
| The same 100 hosts, C | 963 | 668 | 25% | 18 | 117 | 9.1% |
| A fixed delay of 4; 6; 8 ms | 947 | 542; 463; 409 | 28; 31; 35% | 21; 25; 29 | 111; 103; 99 | 8.3; 7.7; 8.1% |
| | | | | | | |
| 100 hosts, B as kept, a cheaper testbed, fewer lock calls | 979 | 747 | 28% | 13 | 86 | 4.5% |
| Twice the delay, up to 6; 8; 12 ms | 971 | 603; 609; 575 | 33; 33; 35% | 19; 20; 20 | 90; 87; 76 | 4.9; 5.2; 4.4% |

- **Timers.** A runtime timer wakes an idle process twice, because the poller rounds its timeout down to milliseconds, and wakes the
  monitor thread too. That is probably what timer slack had saved. A timerfd cut timer interrupts from 1,800 to 1,300 a second, 180 in the
  library and 340 in the testbed. The saved time went into more commits, so p50 fell by 3 ms and **p99 did not measurably change**.
- **The batch delay** has a flat optimum: what it saves in pauses, it adds to every call. I kept 1.5 times the delay, up to 12 ms, which lies
  between the variants. With faults, the old delay had a p99 of 119 ms, twice that up to 12 ms had 104, and 1.5 times up to 20 ms had 101.
  I did not build a delay that skips late calls: during a burst all calls are late, so it would add commits when they cost most.
- **Finer routing.** Latency had counted in steps of 5 ms, per method, so long handlers had no signal. It is now one estimate per session.
  The slowest tenth of the hosts get 60 to 75 calls without a key per second, against 90 before and a mean of 175. Keyed calls cannot move.
- **A callee on the same host** joins the subset and is preferred. It takes 9% of all calls, against 1%.
- **Datagrams** (commit `81b5670`, removed by the next) are the largest gain by far. On an idle connection, TCP acknowledges each result
  in a packet of its own, 40 ms later. That commit sends such connections' small frames over UDP, under keys exported from their TLS session,
  and returns to TCP on any loss or load. The rows come from a simpler prototype. It is not in the product: it would be a record layer of our
  own, on by default, against a cost that real networks barely have. It also did not reach the target. No TCP option that I tried removes the ack.
- **Shared dial times.** During an outage, a caller now dials all peers that have long been down in one round. That gave 1.6 points of
  idle time, and a median p99 per window of 102 against 106 ms.

**Changes to the testbed that affect its figures**, of which only the first was measured alone: arrivals use a timerfd, and so start
less late; eight client goroutines are reused; the fault layer reuses its decoder; on many hosts, samples come every 10 s on average
instead of every 2 s, and the ledger is saved every 5 s instead of every second; a restarted instance streams its inherited rows.
Besides the timer, they had about 1.3% of a host's profile. Load, faults and the definitions of overhead and touched are unchanged.

## Restarts

Timestamps in 30 restarts, as CPU and as the longest wall time. A new process gets about 15% of a busy core.

| Stage | CPU, ms | Longest, ms |
|---|---|---|
| Process start and the testbed's manifest | 6 to 23 | 206 |
| Directory | 7 to 21 | 112 |
| WAL recovery and rewrite | 4 to 39 | 209 |
| Snapshot | 6 to 41 | 342 |
| `Open`'s wait for objections, spent in handshakes | 44 to 184 | 1,025 |
| The application's table, `Start` | 6 to 33 | 295 |

A third of the CPU before listening is page faults. On one machine, the test application's reading of its old rows was 36% of a start,
and ran just when the first calls arrived. It now streams them. The snapshot no longer decodes released runs or closed calls (195 to 155
samples), and a directory of 600 instances builds in 1.7 ms instead of 2.5. The wait for objections is unchanged.

After an outage, the first result can follow `Start` by 0.8 s. I suspect that frames queue behind 30 s of overdue transactions, and let
frames and transactions take turns. A simulation test refused that: a transaction overtook a `Hello` that proved a rollback, which G8 forbids.
I dropped the change. A version in which only frames move forward should be safe, but that test would then need another way to delay its `Hello`.

## What a review found in the preference for the same host

Four callers shared a host with one of four callees. Each made one long call at a time, and each callee had a concurrency limit of 1.
The table has the calls that finished in 85 s; the three figures of a cell are simultaneous runs.

| Handler | All on one host, before | One callee on the callers' host, before | The same, after 1091837 |
|---|---|---|---|
| 50 ms | 5,759 | 6,069 | 5,973 |
| 20 s | 13; 13; 13 | 6; 6; 6 | 11; 9; 11 |

After 20 s every latency estimate had aged, so all callers queued at the same callee. The first four calls of a method went there too,
before the caller knew that they were long. The preference now needs an answer for that method within the last 4 s. Packets matter little below that rate.
My first fix required the answer from that callee. Behind one proxy, the first callee to answer then got all 600 calls of a test.
`fleet` was not measured for this change alone. An open session also kept its old host after a change of the directory.

With a short handler and 50 calls a second per caller, of 1,000 calls:

| State of the first callee | All on one host | It alone is on the callers' host |
|---|---|---|
| Healthy | It runs 250 | It runs 998, as designed |
| 10 ms per call | It runs 9 | It runs 12 |
| Stopped | No call waits | No call waits |
| Its writer hangs | 3 calls wait for it | 20 calls wait for it |

The last row is a cost that remains: a caller binds five calls instead of one to a hung callee on its host.

## Result

These are all the complete runs, on 100 hosts. Each held its rate with no violation and no unfinished call. The first two shared their hosts,
and so did the last three. Real faults are three power losses of a host and a partition of five.

| Run | Commit | p50, p99, p99.9, ms | p99 in the burst; outside it | Slowest start; first result, s | CPU µs per call |
|---|---|---|---|---|---|
| `fleet`, real faults | `efa59a9` | 16, 93, 283 | 127; 72 | 1.87; 2.21 | 1,083 |
| `fleet` with `SCHED_BATCH` and timer slack | `efa59a9` | 18, 84, 182 | 116; 68 | 1.73; 2.49 | 1,057 |
| `fleet`, real faults | `046b3c9` | 19, 97, 270 | 130; 76 | 1.91; 2.21 | 1,103 |
| Each service halved, real faults | `046b3c9` | 15, 52, 99 | | 1.33; 1.65 | 935 |
| `fleet-10x --rate-factor 0.03` | `046b3c9` | 16, 17,600, 69,200 | | 26; 40 | 3,926 |

The first two leave out the last seconds of CPU of each killed process. The second release had 137 ms, 2.4 s and 1,189 µs on other hosts, so the
gain includes luck with hosts, the testbed's changes and the work on small commits. Within one run, only routing clearly lowered the p99.

Three shortened runs with faults were worse. With only the timers changed, the p99 was 137 ms and the slowest restart 1.87 and 2.19 s. With
routing too, they were 111 ms, 2.20 and 3.02 s, while a profiler ran on the restarting hosts. One that was nearly all outage had 118 ms.
`fleet-10x --rate-factor 0.03`, cut to 100 s at `e6276d9`, did not collapse, but was still draining when it stopped with 1,185 calls unfinished.

**The p99 target is still missed**, by a factor of 1.9. That is 1.45 times the floor's 67 ms, which itself misses it. Next I would try:

- Hosts whose network does not run on their only core. On 20 of these, with less of the tunnel's own traffic, the p99 is 51 to 78 ms without
  any of the changes.
- A standard datagram transport, if such hosts still show packets as the cost. It removed a third of the p99 here.
- Fewer, busier instances, which is the user's choice: three per host nearly meet the target.
- Tracing the drain after the outage, whose `sender_progress_seconds` is 8 to 9 in `fleet`. Calls made during it count as untouched,
  and some take seconds.
