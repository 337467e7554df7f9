# The other paths with three replicas

## Problem

Steps, children, remote requests and large payloads had been timed with one copy only, and a booking of `freight` took 10 ms of CPU.
All figures are from 6 cores of a machine that other work oversubscribed. docs/performance.md has the whole table.

## A booking

I expected commits to dominate, since a booking alone needs about 25 by my count from the code. At saturation they are shared. Counters that were compiled in for one run of
12 s each gave, per booking:

| | Commits | Read rounds | Requests and queries to other nodes | Frames |
|---|---|---|---|---|
| `4a897be` | 1.2 | 0.45 | 15.1 | 46 |
| `fe3061e` | 1.2 | 0.42 | 13.0 | 45 |

The profile (`perf record` of all processes, at `6299493`) is flat. The shell client's `curl` and `sh` take 13%. The writers take 18%, of which commits are 10%.
The HTTP server takes 9%, the network's readers 9%, Go's scheduler 9%, served requests 7%, allocation 7%, page faults 6%, `sysmon` 4% and the collector 4%;
these overlap. "Six calls" leaves out the 13 requests, a stream of statuses over HTTP, and 25 restarts of a process. No single change halves it.

## Changes

CPU in µs per operation with 256 clients, in three alternating runs, each change against its parent. The first two were measured together, on separate benchmarks.

| Change | Benchmark | Parent | Change |
|---|---|---|---|
| A remote wait carries its condition, and a commit confirms a status (`068f457`) | `remote_four_reports` | 920, 885, 878 | 469, 526, 526 |
| | `remote_short` | 378, 307, 371 | 280, 303, 285 |
| | `watch_four_reports` | 420, 395, 478 | 369, 404, 311 |
| `Do` starts, and a child's result is read, without a pass of the writer (`7069c46`) | `four_steps` | 542, 564, 783 | 741, 434, 385 |
| | `four_children_in_order` | 1,050, 1,003, 1,345 | 1,121, 949, 856 |
| Concurrent senders share a write (`6b52e4c`) | `query` | 109, 116, 96 | 97, 88, 85 |
| | `remote_short` | 203, 225, 239 | 197, 180, 203 |
| Pooled buffers for large changes (`fe3061e`) | 4 MiB echo alone, in ms | 316, 322, 312 | 300, 272, 310 |

**A commit replaces a read round** only if it was proposed after the wait began. One that was already under way can have reached its majority, and been
followed by another leader's, before the wait. `TestEarlierCommitDoesNotConfirmStatus` fails without that condition.

**Senders share a write when one meets the connection's mutex locked.** That needs no timer and no hint in `Conn`, and a lone sender still writes at once. The
requests had to leave the node's mutex for it, which had serialized their system calls. The first version would have lost a queued frame at `Close`, such as the
last one of a handover.

## Not done

- `ReportProgress` costs a commit on each side. Merging it into the next step's commit would save 3 commits of a booking, but it is documented to commit, and to
  report a fenced attempt. Delaying its status would hide short stages from the caller.
- `SubmitAndWait` is two requests. One would save a round trip, but the call's id has to survive a failover between the two halves.
- A finished child is read from its table for the wait and again, to be rewritten, when its parent ends: about 10% of `four_children_in_order`.
- A query spends 13% on `BEGIN` and `COMMIT`, and 8% on growing the stack of its new goroutine.
- A 4 MiB echo stores three payloads on three nodes, in the log and in the database: 72 MiB, besides the leaders' WAL. It takes over 300 ms of CPU, where three times
  the roofline of one copy (large-payloads.md) is 100 ms. System calls are a third, and copies a fifth. A short call still waits for it.
