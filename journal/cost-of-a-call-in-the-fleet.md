# The cost of a call in `fleet`

## The problem

On 100 one-core hosts, `fleet` left 5% of the time idle, and single instances fell a minute behind ([profile](where-the-time-goes-in-the-fleet.md)). The aim was half the CPU per call in that state.
**That was missed.** The changes below removed about 40% of the context switches and a tenth of the frames, and the hosts then had 14% idle time.

## The model

Six local hosts, each on one core with 12 nodes. A node makes 55 calls a second with the mix of `fleet`, to about 50 peers. A temporary patch counted events, and used 110 µs of CPU for each frame sent or
received and twice that for each sync. That gave the real hosts' 0.58 syncs per call and commits of 25 ms. The machine was shared, so latencies vary by a third between runs, and the counts by a few percent.

| Per call, before | Frames | |
|---|---|---|
| Calls and final statuses | 1.73 | Nearly one frame for each message |
| Start reports, progress, urgent acks, cancels and witnesses' reports | 0.17 | |
| Replication | 0.84 | 0.26 commits, with two frames each |
| Link probes; node reports | 0.20; 0.11 | |
| Bare TCP acks | 2.2 | An answer takes longer than Linux delays an ack |
| UDP datagrams of the testbed's witnesses | About 0.9 | `packets_per_call` omits them |

## The interval between commits

I had expected the bound of 17 ms to be the cause. The interval was already 66 ms, through its floor of three times the queueing time q. One run each:

| Interval | Mean, ms | Commits per call | Idle | p50; p99, ms |
|---|---|---|---|---|
| 3 × q | 66 | 0.26 | 1% | 250; 590 |
| Fixed | 120 | 0.16 | 8% | 244; 483 |
| Plus 8 × (q − 4 ms), up to 250 ms | 131 | 0.16 | 5% | 315; 713 |
| Plus 25 × (q − 4 ms), up to 250 ms | 161 | 0.12 | 9% | 393; 901 |
| **Plus 24 × (q − 8 ms), up to 120 ms** | 105 | 0.19 | 4% | 256; 680, under a profiler |

The rule starts at 8 ms, because q is 4 to 5 ms at the limit of `capacity`. Its use is mostly indirect: a busy process gets only its fair share of the core plus what its neighbors leave idle.
The two instances that had fallen behind on the real hosts were the heaviest callers, at 2.5 times the mean rate, and not the owners of hot keys.

- **A bound of 240 ms** gained nothing with one slow host (p99 of 827 and 520 ms against 381 and 803) or after an outage (a drain of 19 and 11 s against 14 and 14).
- **170 ms from a q of 3 ms** had a p99 of 532 against 631 ms on the real hosts, but also 7 against 11% of steal. It would apply in `capacity`, and was not kept.
- **The first version followed q within 0.5 s.** `capacity` then found 3,080, 2,348 and 1,192 calls a second per core, against 2,402, 3,300 and 3,024 before, at the same p99 for fixed rates.
  In a unit test, one slow second of the disk raised the interval to 82 ms. The rule now also needs a mean of q over 3 s.

## Each other change

| Change | Gain in the model |
|---|---|
| **The testbed's witnesses use raw system calls,** and the receiver reads every 25 ms. Their ordinary calls woke Go's monitor thread about 290 times a second per host | 8.8 to 5.0 voluntary context switches per call, with the next two rows. `nanosleep`: 386 to 123 a second per node. This changes the testbed's share of every figure from several hosts |
| A node with more than 25 links probes one a second, instead of five | 0.17 to 0.05 frames per call |
| An eager follower's heartbeat travels with the next entries | 81 to about 40 frames without a commit in 10 s, in the simulator |
| The preference for a callee on the same host is a third of its latency | Not measured: a local packet costs the same in the model |
| Demands of at most 16 calls bypass the [drain's pacer](backlog-pacing.md) | After an outage of 20 s: 258 turns against 565, and a fresh p99 of 1.3 against 2.7 s. One pair |
| **A search pauses while the instance's node sends frames,** and a dial whose node is confirmed searches once a second | A node that returns from an outage got 460 location requests instead of 1,475, which had been a third of its frames. Its drain was no faster |
| A Hello is first repeated after the delay of other messages | Not measured: it applies beyond 200 instances |
| A report that changes only in its contacts waits for the reconciler's next tick | 0.082 passes per call against 0.175 during an outage. In that state the reconciler had 5% of a real host |

All but the last four rows together: a p50 and p99 of 252 and 508 ms against 365 and 737, in one pair.

## Not built

- **Fewer bare acks.** Linux resets its delay to 40 ms on every idle connection, and bounds it by the round trip. Only [datagrams](fleet-tail.md) avoid them.
- **Reading sockets only when a batch starts.** It needs a poller of our own, and I estimate 7% at an interval of 120 ms. The typical real host has about 45 ms.
- **Fewer witness datagrams.** They take about 6% of a real host, with their share of the tunnel. Fewer would weaken the check of a destroyed host.
- **Rarer batches for the other follower.** Its heartbeats need the same frames, so only 3 of a node's 22 syncs a second would go.
- **A later start report.** The interval already delays it until the next batch.

The remaining profile of a real host is flat: 16% for the tunnel, 16% for wake-ups, 8% for the disk, and no single item of the library above 3%.
