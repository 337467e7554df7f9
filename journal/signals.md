# Signals, and waits on disk

## Problem

A handler could not hear from its caller except through a cancel. An approval took a child that slept, a cancel that meant "approved", and a row
for the payload. Runs that waited for a child also stayed in memory, so 100,000 open approvals would have too.

## Options for delivery

| Option | Why |
|---|---|
| A signal is a call of a built-in method | It reuses delivery, but has to follow a call that is not bound yet or is rejected later, pass a drain, and keep its order. Each is a special case in routing |
| Signals in the call's record | Each signal rewrites all earlier ones |
| Numbered rows beside the call, and a counter on each side | Chosen. A duplicate is a comparison, and a new binding resets one counter. A call without signals pays one flag bit and one comparison |

These were decided on paper. Batches share the bound and the probe of cancels, so a callee that is only slow gets no resends.

## Decisions

- A wait is a field of the run, but neither its start nor its end is written. A write would add a synced commit to each `Child.Wait`. Eviction stores it,
  and `Start` drops the stored waits of resident runs, which may be stale. Without that step, seed 373 hangs.
- Any signal ends a wait for signals, whatever its name. A deploy can add a case to a `Select` whose runs are on disk.
- A saved choice names its case and not its index, so a deploy can reorder the cases.
- A handler's context can end during the commit that consumes a signal. Returning the context's error would lose the signal, so `Select` reads the step again.
- A wait for a signal keeps its goroutine for 5 s. Ending it at once would replay the handler for each signal of a quick exchange.
- The traces of drains and ordering cycles were the reason to keep parents in memory. A trace now restores the parent. Only one whose child has an ordering key stays,
  because it starts traces itself.

## Figures

All are from a machine with a load average of 60 to 130 on 32 cores, with single copies.

`go test -bench WaitingRuns -benchtime 1x` has the caller and the callee of 100,000 runs in one process. Three runs gave:

| Start all | Then all on disk | Heap of both | Goroutines | Restart of the callee | Signal all, to the last result |
|---|---|---|---|---|---|
| 8.8 to 12.3 s | 4.0 to 4.4 s | 31 to 33 MiB | 12 | 10 to 19 ms | 18.1 to 24.6 s |

One signal to a parked run took 6.9 to 8.4 ms up to the result at the caller. The two writers are the limit of the last column: each signal restores a call and
a run, and starts an attempt. An earlier version of the benchmark polled `GetStats`, which took a seventh of their time.

Calls without signals, at 3e53fcf and at 5c4c410, alternately:

| | Before | After |
|---|---|---|
| `bench dense`, 2 instances, CPU per call, 4 runs | 95 to 107 µs | 95 to 107 µs |
| The same, calls/s | 20,976 to 25,163 | 21,320 to 23,870 |
| `bench latency`, p50, 6 runs | 2.5 to 6.1 ms | 3.0 to 3.9 ms |
| The same on another shared machine, 4 runs | 0.93 to 1.49 ms | 1.12 to 1.87 ms |

The throughput shows no difference. The last row is higher in each pair, but the noise is as large as the difference, so it needs a quiet machine.

## Checks

The scenario `signals` pauses its senders for exactly the handler's timeout, and cancels right after a signal. 13 mutations of signals and waits fail it, 12 of
them within 30 seeds. It found no bug in the first version.
