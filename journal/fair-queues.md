# Slow functions, long waits and bursts beside other calls

## Problem

A model tester's stress runs found queues in which unrelated work waited for tens of seconds. The figures here are from six to nine node processes and their clients on
three cores, with tmpfs. The bursts saturate those cores. Each is one run unless it lists several.

| Case | Before | After |
|---|---|---|
| 200 fast calls/s beside 2,000 handlers of 20 ms: p99 | 39 s | 30, 31 and 29 ms |
| The same beside 150 handlers of 200 ms | Not measured | 398 ms |
| `Submit` and `WaitAt` beside 33,000 waits at a follower: p50; RSS there | 23 s; 755 MiB | 3.3, 3.2 and 2.8 ms, at a p99 under 6 ms; 439 to 461 MiB |
| A cancel's outcome beside those waits: p50 | 42 s in the tester's run | 4.4, 4.4 and 3.8 ms |
| 400,000 cancels at three nodes: duration; largest RSS; fresh p99 | 155 s; 4,728 MiB; 54 s | 59 s; 1,451 MiB; 1.2 s |
| 100,000 parents that end within 20 s: duration; largest RSS; fresh p99 | Over 37 s; 1,303 MiB; 34 s | 52 s; 845 MiB; 0.30 s |

`BenchmarkBursts` has all six nodes and the clients in one process, whose memory it reports. One run on the same three cores:

| Burst | Duration, s | CPU, s | Peak RSS, MiB | Fresh call p99, ms | Fresh cancel p99, ms |
|---|---|---|---|---|---|
| 400,000 cancels at nodes, with a goroutine each | 66 | 150 | 4,210 | 1,966 | 3,015 |
| The same in transactions of 100 | 40 | 63 | 943 | 85 | 176 |
| 100,000 parents | 32 | 76 | 1,738 | 307 | 406 |

## The writer shares time

Methods took turns per job, so a fast one got one job per slow job.

| Option | Outcome |
|---|---|
| After a function of duration d, its queue yields for d | By analysis, the pauses of ten slow methods end during each other's jobs. Not built |
| Order by the time used so far | By analysis, a fast method waits for a round of all slow ones. Not built |
| Order by the time used plus the expected duration of the next job | Chosen. With 50 slow methods, a short call takes at most 113 ms in the simulator, against 89 ms with one |
| A job of over 15 ms gets its own transaction | Chosen. A fast call then waits for one slow job, not two |
| Inputs and jobs get the time by which the others have exceeded their budget | Any excess at first. A stall for CPU then counted too, and one seed of `overload` had a fresh p99 of 364 ms. With the shorter of two samples, three seeds had 67 to 72 ms |

The same fault had four more forms, which `internal/testing/fairness` found or covers:

- **Commit functions of long handlers** shared one FIFO queue, and its delay throttled every method, paused every connection and held every timer: a short call took 9.2 s
  beside 500 of 20 ms. That delay now counts only for the admission and the attempt timeouts of its own method, which gives 169 ms.
- **Result hooks** commit with the final state, so one frame could occupy the writer for as long as its hooks took. Running them later would break that promise, so the status is delayed instead.
- **Calls that expire together** ran all their hooks in one transaction: 10 s for 500. A batch now expires only as many as their hooks' expected 10 ms allow,
  and two while the hook is unmeasured. Assuming 0.5 ms for that let the first batch run 20 hooks. Over 20 seeds, the slowest probe takes 132 to 311 ms.
- **Notices of attempts and `GetStats`** waited behind all earlier `Update`s, because a shutdown has to.

At 3,024 calls/s, a call cost 839 to 865 µs of CPU before time sharing and parked waits, and 824 to 849 µs with them, in three alternating runs.

Handshakes have their own class. Frames mix calls and results, so there is no class for results; they are applied before any handler of their batch runs.

## Waits

A window of 8,192 waits protected the leader's memory, since each had a goroutine there. A new wait queued behind all others' turns of 4 to 8 s.
Serving that queue from both ends would have helped only until a wait's first turn ended. So beyond 1,024, the leader holds a wait as a subscription of about 1 KiB, and reads
the call once that fires. It needs no new message, and the first 1,024 waits take the same path as before. The window remains for a leader of release b445def9.

## Mass cancels

| Step, by itself | 150,000 cancels: s, MiB at the leader, fresh cancel p99 |
|---|---|
| Windows served by arrival from both ends; also for local requests | With 400,000: 157 s, no better than before. Each cancel changed pages of its own, twice |
| Sorted by call, from both ends | 29 s, 1,255 MiB, 18.6 s |
| Cancels commit no faster than the callee answers | 21 s, 854 MiB, 1.3 s. They had piled up in the cancel window, each with a grown stack |
| No request or response in the stack frames of a waiting goroutine | 20 s, 653 MiB, 1.2 s |

Those runs had a cancel window of 1,024 per connection. With 512, a fresh call missed its 250 ms in `TestMassCancelDelaysNeitherCallsNorLaterCancel`, so it stays at 256, and a node opens fewer cancels instead.

## Bursts of results

100,000 parent runs, whose children end within 20 s in random order:

| Step | Duration, s | Fresh call p99, s |
|---|---|---|
| Time sharing alone | Over 45 | 45 |
| Statuses of evicted calls, and bursts of long results, are deferred and sorted by call; a later status replaces an earlier one | 44 | 2.4 |
| The pages of a commit do not count as its fixed duration | 52 | 0.30 |

I first deferred only final statuses, but each run reports its wake-up too, which loaded and wrote its call. I then blamed the extension of a batch by its queue's delay.
A trace showed batches of 8,000 inputs and 500 ms instead: scattered rows take longer to commit than to change, which `batchLimits` took for a slow disk.
A window for results at the callee was not built, since many callees or an old one would still fill the caller's queue. It would save the callee's repetitions of a deferred status.

## What remains

- A burst is bound by CPU: about 0.45 ms per cancel and 1.2 ms per parent, over all processes. The caller's writer alone needs about 85 µs per cancel and 300 µs per parent.
  It reads an evicted call twice for a cancel, which is 8% of that.
- Each waiting `Cancel` holds its application's goroutine. 133,000 stacks of 4 KiB are 520 MiB before any garbage.
- A wait at a follower keeps a stack of 8 KiB, since its goroutine writes to the socket and the runtime does not shrink it afterwards.
- While those goroutines start, in the first 3 s, fresh calls take over 1 s. The p99 is under 300 ms afterwards.
- Under the race detector, which is about ten times slower, a fast method with 130 calls/s had a p99 of 8 s beside 5,000 parents. Its calls seem to have waited for turns; that was not traced.
- A fresh call of the burst's own method waits behind the resumed runs, which are in the fresh lane: its p99 was 3 to 10 s.
