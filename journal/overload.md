# Overload

## Problem

A callee on a tenth of a core with 900 senders fell from 950 calls a second to 0 after a burst of 40 s, grew to 2 GiB and never
recovered. The simulator had missed that because work was free in it.

Commit `db32369` gives handshakes, frames, messages, jobs and commits a CPU cost, and adds the scenario `overload`, on the flow
control of `79e4adc`. It reproduces the collapse with 200 senders:

| `sim --scenario overload --seed` | Worst 5 s, % of capacity | Probes, resends and dials per call | End |
|---|---|---|---|
| 1 (1.5 times the capacity) | 0 | 190 (652,412 probes, 1,538 sessions timed out) | Not drained |
| 0 (3 times) | 0 | 311 | 28,152 calls open |
| 3 (3 times, one sender) | 137 | 0.24 | Drained |

## The feedback loops

| Loop | Removed by |
|---|---|
| Each overdue call probed on its own timer, and each probe caused a status, a commit and an ack | One probe in flight per connection, for all its calls. A call that the callee holds is asked about once. |
| The writer scanned all queued inputs in each step | A queue per class, with constant time per input |
| Nothing bounded the received frames | Reading pauses beyond 16 MiB or 250 ms |
| Standing windows admit 16,384 calls, which are 17 s of work for such a callee | `Throttle` |
| The pacer's floor of 1,500 calls a second exceeded the capacity | A congestion window |
| Turns expired while their calls were in the callee's queue, so it granted more | Expiry waits for the queue, and follows the measured duration |
| A handshake timed out after 5 s and was dialed again | 15 s, as for any silence, and fewer repetitions |
| Each unanswered dial ranked 900 nodes and dialed two more, four times a second (26% of the restarted callee's profile) | A budget for all searches of a node |
| A lease was the calls of 500 ms, so a latency above that shrank it each round | Leases follow the caller's rate and round trip |

## Steps

Each row adds to the one above. The figures are those of seed 1, in which the scenario's measurement changed once, as noted.

| Change | Worst 5 s, % | Retries per call | Fresh p99 in the drain |
|---|---|---|---|
| Input classes, backpressure, batched probes, window and throttle (`7ed39d9`) | 0 | 0.24 | 63 s |
| Fourfold timeouts, no answer to crossed repetitions, a turn's frames count against the window (`5d4c3b1`) | 66 | 0.13 | 154 ms |
| Longer batches behind a queue, a first timeout from the handshake, slower first dials (`9ffd82b`); the 3 s after the last handshake now count as restart | 99 | 0.09 | 67 ms |

With 3,000 senders that last commit reached 17%: at the onset each sender cost about eight frames. Delaying the first probe by 1 ms per
instance, and sending nothing else to a callee that is behind, gave 90% and 95% (`babf068`). In the same commit the scenario began to wait
for the first 3,000 handshakes, which take 45 s beside the load, before it starts the overload.

## What failed

- **A throttle that the caller lifts when its backlog is empty.** At 1.5 times the capacity each caller was throttled again for every call.
- **Turns counted in calls alone.** With every caller throttled, 64 turns of one call each cost twice what fresh calls do. That kept the
  queue long at *half* the capacity, so no throttle was ever lifted. A turn now weighs 8 calls more.
- **The queue at the moment of a `Demand` as the signal.** A caller with a 300 ms sync sends bursts, and its backlog drained at 112 calls a
  second instead of 1,027. With the shortest queue of a round trip, it is 1,009.
- **That minimum alone.** A process under a CPU quota wakes, finds its queue in its sockets and takes it in one batch. The window grew to
  6,000 calls in turns of 3. The frames per batch are now a signal too.
- **A commit's duration minus half of its work as the fixed cost.** A long batch then hid the slow sync, and every third batch was tiny: 552
  calls a second instead of 1,027. Only short batches are samples now, and one in 16 is kept short.
- **Growth without starts.** An empty queue before a burst let a method with two slow slots bind 258 calls instead of 130.
- **One cancel window per connection.** A single cancel was buried under the cancels that another method's burst kept adding, with a p99
  of 0.9 to 3.6 s. Each method has its own.
- **The callee's queue as the only signal.** `backlog` runs 118 processes on one machine, so its bottleneck is the cores that they share. On a
  busy machine the drain fell from 32 and 38 s to 18 and 14 s, and the fresh p99 rose from 98 and 266 ms to 606 and 524 ms. The window now also
  shrinks when turns take longer than before. With a target of 20 ms the p99 was 356 ms, and with 5 ms it was 121 and 418 ms, against 51 ms
  for the pacer. The load average varied from 66 to 99 between those runs, so they do not rank the targets.

I did not build acknowledgments of frames with retransmission, which would repeat TCP, or a throttle with a fixed duration, which returns
callers up to 10 s after a large overload has ended.

## After the collapse was fixed

### The window does not replace the pacer

On idle 8-core machines, `backlog --replicas 1` at `b280d7a` had a fresh p99 of 795 and 1,212 ms and drained in 11 and 20 s, against 94 ms and
18 s at `79e4adc`. The first guess was `pathDelayTarget`. But the smallest window is one turn, so 15 callees always have 15 turns open whatever the
target. After 2 s at that minimum the delay became the baseline, and the last three callers, which have the largest backlogs, were exempt. I found
these by reading the code, and did not measure their shares.

The pacer is back, as a second limit that only lowers the rate. It cannot cause the collapse again, since the window applies below its floor.

| 8 cores; the machines differ in speed by a factor of 1.5 | Fresh p99, ms | Drain, s |
|---|---|---|
| `79e4adc`, seeds 2 and 3 | 217, 130 | 32.9, 31.4 |
| Pacing from the fourth caller on, seeds 1 to 3 | 244, 291, 42 | 34.1, 33.0, 26.9 |
| Three replicas, `b280d7a` | 13,500 | 42 |
| Three replicas with that pacing, seeds 1 and 2 | 631, 639 | 37.4, 42.6 |

That version failed `TestBacklogYieldsToDelayOnPathUntilThatPersists`: it used 73% of an idle callee in the first second. Pacing now starts with
the first late turns, and its baseline is the shortest turn of the last 1 to 2 s. With three replicas, the 8 cores are saturated even at the floor.

### A restart opened every standing window at once

`sim --scenario overload --seed 2` (10 times the capacity) had a goodput of 38% and a fresh p99 of 449 s. I suspected the path pressure, but it
was 0 throughout the dip. Counting the messages that the callee read in each second showed the cause. Each of the 200 callers reconnected and
filled its fresh window before a `Throttle` could reach it. That put about 20 s of calls into the sockets, where the writer's queue does not show
them. Their acks and probes came last, so for 5 s the callee read up to 1,900 of those a second and finished as few as 42 calls.

A new connection now has 1,024 calls divided by the number of instances until its first call has started. The seed passes. This costs a burst on a new
connection one round trip in a directory of over 16 instances.

### Two outages shared one range

The calls with priority were one range of ids. A second outage extended the range of an earlier one that still had calls, such as the first dial,
over the whole backlog in between. `TestCallsBetweenOutagesHaveNoPriority` covers that. It would explain the occasional p99 of 22 s of
`restart-behind-backlog`, but four runs on a busy machine before the change all had 3.2 to 3.3 s, so that is unconfirmed. A new call also joins the end
of the backlog if the fresh lane stays closed for 1 s or 64 calls.

### A mass cancel buried later transactions

`BenchmarkMassCancel` watched all 50,000 calls in turn before it stopped its clocks. On a busy machine that took 67 to 135 s, against about 6 s for
the cancels, and the idle time lowered the p99 to 130 to 231 ms. It now stops after 100 evenly spaced calls, and checks the others afterwards.

The delay was in the caller's queue of transactions. Its two ends alternated by count, so about 400 transactions of 100 cancels a second let only
400 small ones pass, while more than 1,000 arrived. The ends now get equal time. These are three simultaneous pairs of runs at a load average near 90:

| Cancels per transaction | p99 of calls before, ms | After | p99 of cancels before, ms | After |
|---|---|---|---|---|
| 100 | 655, 1,950, 2,195 | 234, 199, 221 | 647, 1,966, 2,195 | 291, 291, 279 |
| 1 | 2,097, 3,703, 8,061 | 3,310, 3,080, 6,947 | 2,097, 2,753, 8,126 | 2,720, 2,753, 4,456 |

The second row is probably the limit below: calls that are submitted among the 50,000 transactions wait like them.

## Limits

- A call that shares its frames costs about half of one that does not. The best 5 s of a run are in the drain, with large turns, and the worst
  at the onset or among the handshakes after a restart. So `goodput_ratio` stays well below 0.8 with 900 senders although the callee is busy
  with useful work throughout. Keeping callers throttled for longer would raise the goodput and lower that ratio.
- After a restart, handshakes share the core with calls. 900 of them take 12 to 20 s on a quarter or a tenth of a core.
- The writer waits for its sync, and for three more in the checkpoint that follows each large commit. With a 300 ms sync, 80% of a saturated
  core's 20,000 calls a second would need about 100,000 calls in flight, which do not fit 256 MiB.
- A transaction is indivisible, and its content unknown beforehand. One with 50,000 cancels blocks the writer while it runs, and a call that
  is submitted in the middle of 50,000 transactions waits like any of them.
- In a large directory, the first loss on a connection is repaired after 1 ms per instance instead of 200 ms.

## Figures on real processes

```sh
go run ./cmd/testbed run overload    # or overload-replicated, or failover-saturated
go run ./cmd/testbed run scenarios/overload/NAME.yaml --replicas 1
go test ./internal/testing/bench/paths -run '^$' -bench MassCancel -benchtime 1x
```

The target is a goodput of 0.9, and of 0.8 in the worst 5 s. `overload` **misses** the second while 900 senders reconnect after a restart ([causes](takeovers.md#overload)).

| Scenario | Commit, and cores | Result | Peak RSS, MiB |
|---|---|---|---|
| `overload`, two runs | `4437d98f`, 32 | Capacity of 1,495 calls/s. Goodput of 1.08; 0.92, and **0.23; 0.09** in the worst 5 s | |
| `overload-replicated`, three runs | `29d4966`, 32 | Capacity of 7,971; 4,855; 6,390 calls/s. Goodput of 0.99; **0.83**; 1.35, and 0.80; **0.65**; 1.07 in the worst 5 s | 243; **278**; 165 |
| `pair-backlog-slow-sync`, with one copy, whose commits then had one sync instead of [two](one-commit-path.md) | `332f43a`, 32 shared | Drains at about **0.4** times the rate of `pair-backlog` | 203 |
| `MassCancel`, in transactions of 100; of 1 | `bff62e5`, 6, tmpfs | p99 of 137 to 156 ms; 154 to 295 ms for other calls, and 193 to 209 ms; 178 to **311 ms** for other cancels | |
