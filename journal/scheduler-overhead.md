# What is left of `capacity`, `dense` and `sparse` inside a process

## The problem

All three missed their targets, and Go's scheduler was the largest item of each profile. **No attempt below was kept.** This entry has their numbers and the bounds. Commit 2d13c3d1 has the
prototypes of the event loop and the inline reads as patches.

## Method

At saturation, CPU per call is only the cores' time divided by the rate, and the p99 varies by a factor of two with the host. So two or three variants ran **at the same time on the same cores,** as separate
benchmarks with commits fixed 16 ms apart. Their CPU per call then repeats within about 1%. That shows what a variant costs, but not the latency that it would have alone.

## The profile

Shares of `perf` samples in %, at 63cdc8ef, one run each on four or five cores of a shared machine.

| | `capacity`, 3,350 calls/s per core | `dense` | `sparse` |
|---|---|---|---|
| Go's scheduler; its monitor thread | 19; 3 | 7; 3 | 25; 3 |
| The batch: the application's SQL, JSON, protocol | 13 | 22 | 8 |
| The commit: records, SQLite, the diff, Raft, the leader's send and log | 16 | 18 | 20 |
| The release, with its sends | 8 | 6 | 4 |
| Receiving, with a follower's inline writes of the log | 13 | 11 | 18 |
| The application's goroutines, their stack growth, the load generator | 12 | 15 | 5 |
| The log's task and io_uring's workers | 6 | 5 | 10 |
| Followers' applies and writeback | 3 | 6 | 1 |

No allocation, map or copy has more than 0.5%. The same function costs two to three times as much in `capacity` as in `dense`, which I attribute to cold caches; this machine has no hardware counters.

**The roofline.** With `GOMAXPROCS=1`, `capacity` took 285; 283 µs against 353; 360, `sparse` 2,181; 2,112 against 2,639; 2,492, and `dense`, in alternating runs, 69; 67 against 76; 87.
So all hand-offs between threads together are 10 to 20%. That includes those of the load generator's timers, which the library cannot change.

## The tail has no single cause

| Suspect | Measurement |
|---|---|
| Cancelled calls | 5 to 7% of the calls above 50 ms in most rounds, which is their share of all calls |
| The disk | On a quiet machine at 3,000 calls/s per core, with preallocated logs: a p99 of 80 ms, 72 without the databases' syncs, 103 without the log's flush, and 73 to 87 on tmpfs at the same time. Medians of 24 or 32 rounds, with quartiles a factor of two to five apart. The cores were 96% busy |
| The log's growth | 141 ms without preallocation, and 139 on tmpfs beside it. No run preallocated on tmpfs, so that was probably the host |
| Go's collector, sweeps, rotations, followers' applies | On tmpfs at 3,300, the p99 was 1.98 times the p50. Without each of the first three it was 1.89; 1.87; 2.03, and without all four 1.88. Medians of nine rounds |

A slow call waits about equally long at its caller and its callee. Each of its two commits passes five threads that queue for a core.

## Who wakes a thread

I had taken over that a thread which returns from the poller always wakes another. A trace of the system calls shows three separate causes:

1. Several descriptors are ready at once, and the runtime wakes a thread for each: 30% of the wake-ups in `capacity`, and 15% in `sparse`.
2. The poll returns nothing, and its thread finds work only afterwards: 41% and 59%, with the threads that those wake in turn. That follows each runtime timer, and **each completion of io_uring,** which interrupts the
   submitting thread with `EINTR` before it signals the eventfd. `IORING_SETUP_DEFER_TASKRUN` would not, but then only the submitting thread can take the result.
3. A send on a channel, or a new goroutine: most of the rest.

## Attempts

| Variant | CPU µs per call, before and with it | Verdict |
|---|---|---|
| One event loop with an epoll instance of its own, which resumes each connection's reader as a coroutine and also serves the alarms | `capacity`: 349, 346; 346, 331; 354, 345. `sparse`: 2,639, 2,666; 2,492, 2,484 | It removes cause 1, for 0 to 4%. It would confine a node's reads to one core |
| Links that carry calls are silenced with `SO_RCVLOWAT`, and the writer reads them itself before each batch | 346, 332; 366, 344; 350, 331; 354, 339. With `GOMAXPROCS=1`: 301, 296; 306, 297 | 5%, but the p50 rose by 3 to 5 ms, since statuses share some of those links. Queries and probes would wait too |
| AIO instead of io_uring, which has two hand-offs fewer | 346, 369; 339, 368 | Its p99 was lower, 81 and 59 ms against 96 and 73, but not in rounds where every node used it: 63 with the next row, against 56 |
| + a goroutine that sleeps in a system call, so that the monitor thread never restarts its fast polls | 346, 354; 339, 343 | It recovers most of AIO's cost, and takes a processor from the application |
| A blocking write of the log, with and without that goroutine | Interleaved rounds: a p99 of 170 and 119 ms against 56 | Probably no thread polls while the reader blocks |
| A raw `pread` of the database's pages, as a bound | 347, 347; 371, 365; 347, 341. In `dense` the monitor thread fell from 3.4 to 2.3% | It can block |
| The whole mapped WAL is made writable at once | The monitor thread stayed at 3.4% of `dense` | |
| `Update` grows its caller's stack while that has few frames | 347, 352; 371, 370; 347, 348 | |
| No compression | 357, 358; 376, 371; 369, 372 | |
| No [checks of the files' paths](file-checks.md), as a bound | 357, 349; 376, 365; 369, 364 | |

The [probe for a frozen file system](bugs/frozen-disk-stops-whole-process.md) came later, and wakes the monitor thread in each commit. Without and with it, `sparse` took 2,483, 2,621; 2,516, 2,774; 2,599, 2,797 µs, and
`capacity` 344, 358; 340, 353; 311, 324. The log's write could replace it only if counted from its submission, and so only for commits of under 2 ms.

## What to try next

- **Run the next batch while a commit waits.** In `dense` on tmpfs, a cycle of 7.5 ms has 2.4 of work, 3.3 for the commit and 1.7 until the next batch. But the cores are 83 to 88% busy, which bounds the gain, and the
  protocol would have to release one transaction while it edits the next.
- **One write of the log for a node's own commit and its peer's entry.** The log's writes and their wake-ups are about a tenth of `capacity`.
