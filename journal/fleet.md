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

## What the first release left

Handshakes now also yield to the writer between their steps, and the writer yields before each batch. The next complete
run had a p99 of 532 ms, and the outage's backlog drained in 73 s against 75 s, so neither shows a gain above the noise. A run in
between, with only the first change, drained it in 42 s but lost a host, and has no merged verdict. In each run, about 6,600
sessions still time out and 6,100 are replaced. I did not find out how many of those the injected faults explain.

Three instances per host instead of six, at the same rate on 10 hosts, gave a p50 of 17 ms and a p99 of 67 ms at
1,174 µs per call, against 30 ms, 172 ms and 1,440 µs (the latter with `GOGC=400`).

Two runs counted slightly fewer refusals than replayed calls (1,422 of 1,423, and 1,683 of 1,687). The first had no violation.
`replay-accounting.md` has the causes.

## Second attempt: the limit is a CPU quota

I had read steal time as the neighbours' doing. But it rose and fell with our own load, and in a system-wide
profile the samples had gaps of 10 to 20 ms, most of which ended at the same offset in each 100 ms. I infer a CPU quota
that also covers the hypervisor's work for packets and disk requests. A guest is frozen in bursts once it is about
two thirds busy, and those freezes are the p99.

The roofline of one host at 335 calls a second, from the profiles of four of 20 hosts at the first release:

| Work | Count per second | Share of the core |
|---|---|---|
| Packets, in the tunnel and its kernel worker | 1,270 sent, 3.8 per call; TCP needs about 3 | 17% |
| Syncs of 18 KB, in our sync thread and the loop device's workers | 540 | 12% |
| Our user code | | 27% |
| Our other system calls, and wake-ups | 19,000 context switches on the host | 10 to 20% |

User code costs 800 µs per call here, ten times the whole cost in `dense`. No function stands out, so I take
that to be cold caches.

**The floor misses the target too.** The benchmarks' floor, with `fleet`'s arrivals and routing, no faults and no long
handlers, had a p50 of 7.7 ms and a p99 of 65 ms on 20 hosts, and 6.9 ms and 67 ms on 100. It left 35% idle. It is
not a strict bound, since it neither delays batches nor avoids slow hosts.

### Each change alone

Two runs of one build differed by a factor of two in p99. So a temporary patch switched between variants every 5 s within
one run, on all hosts at once. Each row has two or three such windows on 20 hosts with 120 instances. The p99 is still
noisy; idle time and packets are not. A row that starts with + adds to the one above it.

| Variant | Packets/s | Idle | p50 ms | p99 ms |
|---|---|---|---|---|
| First release | 1,247 | 14.1% | 48 | 211 |
| No batch delay | 1,283 | 7.1% | 53 | 260 |
| Half the batch delay | 1,268 | 10.6% | 49 | 207 |
| Checkpoints four times rarer | 1,260 | 14.2% | 47 | 467 |
| Routing subset of 1 instead of 3 | 1,124 | 16.7% | 42 | 295 |
| **Routing by measured latency** | 1,186 | 14.4% | 39 | 197 |
| + subset of 6 | 1,263 | 13.1% | 41 | 219 |
| No immediate ack for a long call's result | 1,123 | 16.8% | 39 | 182 |
| Raw sync on the writer, as a bound | 1,251 | 16.6% | 39 | 217 |
| Scheduler slices of 10 ms | 1,262 | 13.8% | 45 | 221 |
| `SCHED_BATCH` | 1,248 | 16.1% | 43 | 221 |
| Timer slack of 1 ms | 1,263 | 20.9% | 37 | 287 |
| | | | | |
| Next run, unchanged | 1,238 | 16.6% | 43 | 410 |
| + routing by latency, no immediate ack | 1,070 | 19.3% | 31 | 186 |
| + **the report of a start waits 100 ms** | 1,018 | 19.9% | 31 | 178 |
| + **`TCP_QUICKACK` off after each write** | 950 | 21.4% | 29 | 197 |
| + timer slack, `SCHED_BATCH` | 954 | 28.1% | 24 | 124 |
| + a fixed batch delay of 12 ms | 973 | 36.5% | 42 | 131 |
| | | | | |
| Next run, with the adaptive delay | 963 | 29.5% | 21 | 106 |
| `O_DIRECT` writes to the WAL | 964 | 28.5% | 22 | 356 |
| `GOGC=600` | 966 | 30.6% | 21 | 121 |
| No samples by the testbed (kept: **every 2 s**) | 962 | 30.5% | 24 | 85 |
| | | | | |
| Next run, unchanged | 965 | 29.7% | 23 | 82 |
| Subset of 1 | 932 | 28.8% | 26 | 118 |
| Subset of 6 | 1,006 | 27.7% | 25 | 89 |

Bold rows were kept, in more cautious forms that send 1,040 packets a second. Callees within 5 ms of each other still take
turns. A result that follows a report keeps its immediate ack, because its loss would otherwise be repaired only after 17 s.
The subset stays at 3: one callee leaves no choice, and six need more lone acks.

Round-robin placement gave the hosts 232 to 443 calls a second. The testbed now places instances by expected load,
within 10% of the mean and without knowing which hosts are slow. That changes the test, not the library, and I did not
measure it alone. Checkpoints in the background cut the writer's stalls from 2,518 to 754 per run, with no p99 gain above the noise.

On 20 other hosts, with all of that, in two alternating runs of 30 s without faults:

| Process settings | Idle | p50 ms | p99 ms |
|---|---|---|---|
| Defaults | 28%; 30% | 19; 17 | 58; 53 |
| Timer slack and `SCHED_BATCH` | 34%; 38% | 17; 13 | 60; 46 |
| The same with huge pages for code and heap | 37%; 39% | 14; 12 | 46; 42 |
| The same as the second row with 2 KiB database pages | 35%; 38% | 16; 13 | 49; 48 |

I hoped that this would carry over. On 100 hosts the third row had a p99 of 87 ms, and those hosts' floor 67 ms. A subset
of 6 gave 97 ms, a batch delay of up to 20 ms 90 ms, a fixed one of 8 ms 94 ms, and one callee for a second at a time 94 ms.
Slack, policy and huge pages affect the whole process, so the library sets none of them.

### Timeouts, restarts and the drain

Runs without faults have no session timeout. The 6,600 came from the two partitions of 10 s, which outlasted the peer timeout of
5 s, so that an instance had to redo all its handshakes while it caught up. An established session now lasts through 15 s of
silence, and `TCP_RTO_MAX_MS` keeps TCP's own backoff at a second. Timeouts fell from 6,054 to under 300. A longer partition
still costs the handshakes, and the latency after a short one did not measurably improve.

A trace of a returning instance showed two handshakes with nearly every peer, since both sides dial. Another instance sent 7,934
probes for 8,346 calls whose results were already in its own input queue. I reproduced both on one machine: an instance with 100
peers returns to 4,200 waiting calls, on a core that it shares with 14 busy loops.

| Variant | Drain, s | Probes |
|---|---|---|
| Handshakes run in time slices, an unanswered dial ends once the peer has connected, and timers wait for earlier frames | 14.6; 10.9; 15.2 | 1,204; 1,326; 1,204 |
| Without the end of the dial | 19.7; 16.8; 17.9 | 1,738; 1,329; 1,553 |
| Without the wait of timers | 13.2; 16.0; 15.9 | 5,894; 3,897; 3,994 |
| Without time slices | 11.3; 12.4; 13.6 | 856; 900; 1,005 |
| **+ without a non-blocking read before a handshake yields (kept)** | 12.8; 12.6 | 1,181; 998 |
| + turns of at least 8 calls | 11.5; 11.3 | 2,548; 2,685 |

The time slices (commit `75ce292`) were a wrong guess: handshakes did time out, but for lack of CPU, not of turns. For the same reason
I did not build TLS resumption. Handshakes are 9% of a returning instance's profile, and its tickets would have to survive the restart.
Larger turns gained little, and would bind more calls to a slow callee.

A restart needs 50 to 90 ms of CPU before it listens, which takes up to a second on a saturated host. A third of that was the directory,
whose YAML was parsed twice and is now parsed once. `Open` then nearly always waits its full second for objections, because it cannot
finish 100 to 200 handshakes sooner. Asking fewer peers or waiting less would meet the 2 s target by weakening G8, so I did neither.

### Result

On 100 hosts with faults and default settings, p99 fell from 532 to 137 ms, p99.9 from 6.8 s to 0.5 s, the slowest restart from 3.5 to 2.4 s,
and the drain from 73 to 16 s. The hosts differed between those runs, and the gain includes the new placement and the work on storage and
the engine. Two runs in between, each on other hosts, gave 166 ms with tuned processes and 160 ms without. Both targets are still missed.

Next I would try connecting to a keyed service's instances gradually after a restart, and placement that knows each host's speed.

### A third collapse

`fleet-10x --rate-factor 0.03` on 100 hosts puts 30 instances on each core, with over 400,000 connections to open. The cores were 4% idle, and
3.5 million dials gave 418,000 connections. Most warnings were of handshakes that timed out before the server answered, and on the one
host that I examined the listen queues overflowed. The 30 s after the load did not end that. The slowest restart took 64 s.

`handshake-overload.md` has the cause and the fix.

The merged check reported one violation, with the message that the first collapse had: too many one-sided outcomes. This time I compared 64-bit
digests of every host's claims. All 2,991,248 claims of callers matched a callee's. The callees had 818 more, each for a different call that
was still unfinished at its caller.

fleet-tail.md continues this entry.
