# Benchmarks that cannot flatter

## Problems

The benchmarks used `Open`, which the manual does not teach, and checked only the leaders' rows. `sparse` ran on 8 saturated cores, where calls share their syncs, and
gave 0.9 to 1.25 times its floor instead of 1.4 to 1.6. Process time also omits the kernel's threads and interrupts.

## Decisions

- They run on `OpenNode`, with `GetKernel` and `WaitAt` for each call. The planned calls are unchanged, which a digest of them tests. Against b70e4a4, on a quiet
  machine, 4a897be made 48; 54; 53 thousand dense calls a second against 51; 58; 53, and a sparse call cost 4,360; 4,324; 4,385 µs against 3,995; 4,241; 4,148. That
  includes this change, the stored membership, link probes and the new limits on input.
- All copies catch up before the nodes stop, and their rows must equal those that the checker has read.
- `core_us_per_call` is elapsed time minus idle and stolen time, which Linux measures exactly, on the cores of the affinity mask. It misses a kernel worker on another
  core, which is where this disk's completions ran (about 80 µs per sparse call, by estimate). `sparse` warns above 80% busy.
- `capacity` bisects in short rounds, and reports only a rate that has held for a round of full length. One stall fails a short round, and the search never returns above a
  failed rate, so it errs low. Six runs of 4a897be on four cores gave 527; 320; 603 and, on a more contended host, 319; 255; 259 calls a second per core.
  Two of three rounds of full length [now decide each rate](rotation-stalls.md).

## Single changes on a quiet machine

Three alternating runs of 3 s each. `sparse` had 32 cores, `dense` 8, and `capacity` 4 at a fixed 2,400 calls a second.

| Commit | Figure | Parent | Change |
|---|---|---|---|
| b533ad4, the AIO log | `sparse`, µs | 4,155; 3,775; 3,821 | 2,984; 3,092; 3,212 |
| | `sparse`, p99 ms | 20; 17; 20 | 23; 20; 28 |
| | `dense`, thousand calls/s | 61; 69; 64 | 80; 71; 68 |
| 2475a4b, the batch delay | `sparse`, µs | 4,090; 4,148; 4,303 | 4,494; 4,486; 4,491 |
| | `sparse`, p50 ms | 17.9; 14.3; 12.0 | 12.0; 17.2; 10.1 |
| | `capacity`, µs | 1,357; 1,397; 1,362 | 1,390; 1,364; 1,398 |

The batch delay's change alone trades 7% of CPU for a lower median in two of three pairs, and does nothing at that fixed rate. The other speed commits were compared only on
a busy machine, as their own entries say.

## The audit

Three of its checks could pass while users suffered. A shutdown of an earlier process excused a call that ran on two instances, a deposed leader's executions were dropped however
late they came, and a schedule that fired once passed. `check_timelines_test.go` has a made-up history for each.
