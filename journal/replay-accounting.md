# Accounting for replayed calls

## Problem

The report compared two totals from different processes: the calls that fault layers replayed, and the duplicates that kernels refused.
Two fleet runs gave 1,422 refusals for 1,423 replays and 1,683 for 1,687, and nothing said what had happened to the rest.

## Causes

Two instances at 200 calls a second, with half of the messages replayed after 5 s, and one further condition per row. One run each.

| Condition | Refusals of replays, before | With the accounting |
|---|---|---|
| None | 486 of 486 | 519 refused |
| The callee's fault layer loses 2% | 479 of 487 | 501 refused, after 23 repeats |
| The callee is partitioned during the replay | 0 of 499 | 511 refused, after 510 repeats |
| The callee is killed just after it, before its next sample | 0 of 477 | 502 refused; the callee's counter shows 1 |
| Some handlers run for 7 s | 471 of 481 | 470 refused, 7 answered from their run |

No replay stayed unanswered, so none of these is a kernel fault. `fleet` has lossy links, a partition, kills and runs that stay open for
longer than its replay delay. The histories of the two runs are gone, so their own causes are unknown. My first partition and kill changed
nothing: captures fall due in bursts, and both faults missed the burst.

## Decision

The layer that replays a call now looks for its answer, so both counts come from one process. Counting the remainder as lost would have
hidden a kernel that ignores duplicates, so a call without an answer is replayed again until it has one. The simulator leaves this off:
its checker already sees every second run, and its captures can outlive their channel.
