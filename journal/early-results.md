# Early results

## Problem

A call waited for three commits in series. The last, at the caller, and the waits before it were 28 to 30% of a typical call and up to 38% of a slow one
([the table](where-the-time-goes.md)). It protects nothing that the waiting client needs: the callee's majority has the outcome, and keeps it until the `Ack`.
But G4 says that a caller never sees a call go back. A `Wait` that returns before that commit, followed by a failover and a `GetStatus`, would show `pending` after `done`.

## Is it worth the risk?

The bar was 1.3 times in both `capacity` and the p99 at the fleet's rate. A prototype without any rule was measured first, on top of [waits from memory](waits-from-memory.md).
Five settings ran side by side on four cores each of a dedicated machine, three times. They saturated its disk, so compare only within a column.

| | Capacity per core | p99 in ms at 336 calls/s per core |
|---|---|---|
| b445def9 | 156; 179; 156 | 328; 49; 315 |
| Waits from memory | 472; 419; 156 | 78; 42; 60 |
| + early results | 526; 972; 415 | 45; 31; 39 |
| + a minimum interval of up to 17 ms, without early results | 186; 266; 275 | 84; 47; 60 |
| + both | 645; 873; 460 | 37; 31; 47 |

Early results gained 1.1; 2.3; 2.7 times in capacity, and 1.7; 1.4; 1.5 in the p99.

## The rules

[Execution](../docs/execution.md#early-results) has the behaviour, and `internal/protocol/early_results.go` the five rules and why they suffice. They come from a model of one call, in which a flag per channel
broke G4 in nine ways. These decisions went beyond that model or differ from it:

| Decision | Rejected alternative, and why |
|---|---|
| The network task decides, through a small table with its own mutex | The writer could decide without a lock, but it is in a commit or a pause for most of the time that this saves |
| A deferred status leaves its frame, and the machine applies it from the table | The prototype queued the frame without waking the writer. A rollback or a closed session then drops the outcome, and a transaction can overtake it in the fair queue |
| Safety rests only on hiding. Applying outcomes first merely avoids waits | If every batch had to apply them, a full disk would fail every read, and the `DELETE` that frees space |
| A frame of only acks commits no outcome | Acks need no commit, so each would add one |
| The writer's timer polls every 50 ms while calls have marks | An alarm from the network task is one more timer to set and stop for each commit |
| Only the binding marks a call | The model also lets a cancel mark a running call. That needs a rule against adopting an inherited mark, and saves one commit for the cancel of a long call |
| A `View` waits inside the read, and gets the current record | Running it again would repeat the side effects of a function that was never repeated before |
| A `View` hides only what was deferred before its snapshot, or inherited | Hiding every call that finishes meanwhile would mix newer records into many snapshots |
| `Status` and `Refusal` carry the epoch, at 8 bytes | In the frame's channel tag it is free, but drops every replayed message of an earlier epoch, including those that prove lost commits |
| A successor ignores an open status of an earlier epoch | Applying it and keeping the mark would allow marked calls that are running, and so evicted ones |

A wait that another node forwards returns early even if a handler there made it. The outcome is stable, so only the rare loss of the callee's majority can tell.

## Checks

| Check | Covers | Planted bugs that it finds |
|---|---|---|
| Exhaustive search, 6,147 states; 5,197 with two takeovers; 6,461 with a long call | Real machines, deposed leaders that keep returning results, replays of every message, an arrival within the commit that clears a mark | 4 of 4 |
| Simulator, `early-results` | A fault at the leader right after `Wait`, and nine kinds of read on every node | 9 of 9, at seeds 1 to 339 |
| Audit, `kill_after_wait` | A real process that kills itself when its `Wait` returns | 1 of 1: without the hiding of inherited calls, 35 of 69 reads after a kill showed `pending` |

The existing workloads covered none of it, since all their methods have `OnResult`. `findOwner` used a status read, so a cancel at a restarted node waited for the callee; a scripted test found that.

A model tester then found two waits that the model, which has no liveness, could not:

| Fault | Fix | Rejected alternative, and why |
|---|---|---|
| Sessions waited for `Start`, so a `Setup` that read an inherited call never returned, on any node | Such a read opens the sessions. Calls that arrive before `Start` count as lost | Opening them at every takeover with marks changes the usual failover for a rare program |
| Under load, each run of a function that reads the newest calls met another outcome: 10 runs with 20 simulated clients | A discarded function stops deferrals for 500 ms: at most 2 runs | A pause for only the next run misses a `View` inside it, which needs the outcomes committed |

## What it gains by itself

734d2aa7 with `EarlyResultDelay` at 0 and at 50 ms, alternating on a dedicated 32-core AMD EPYC virtual machine, in windows of 3 s. Every run had 0 violations. Times are in ms.

| | Off | On | On, until the final commit |
|---|---|---|---|
| `latency`, p50 | 2.56; 2.24; 2.46 | 1.81; 1.79; 1.33 | 2.66; 2.62; 1.94 |
| `capacity` at 336 calls/s per core, p50 | 14.5; 12.4; 11.4 | 4.2; 5.4; 4.5 | 10.9; 13.3; 11.9 |
| Its p99 | 36; 49; 28 | 13; 23; 15 | 55; 56; 55 |
| Its CPU per call, µs | 2,424; 2,425; 2,432 | 2,118; 2,250; 2,156 | |
| At 2,016, p99 | 133; 139; 137 | 45; 79; 79 | 60; 101; 102 |
| At 4,032, p99 | 1,114; 1,360; 258 | 95; 270; 934 | 122; 336; 1,032 |
| `dense` on 8 cores, thousand calls/s | 48; 57; 58 | 59; 59; 63 | |
| Its p99 | 84; 61; 70 | 72; 70; 60 | 96; 92; 81 |

At the lowest rate the gain exceeds one commit of three, probably because fewer commits also shorten the interval between them.

## Costs

- After an unplanned takeover, the calls that were unanswered in the last second cannot be read while their callee is unreachable. Each such `View` holds one of the 64 snapshots, and each forwarded
  `GetStatus` a part of its window, until its context ends.
- HTTP clients gain nothing, since an answer has the revision.
- About 620 lines of product code.
