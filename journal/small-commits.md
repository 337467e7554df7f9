# The cost of a small commit

## Problem

`sparse` used 1.52 times its floor's CPU, and `latency` had 1.49 times its p50. This entry continues thread-wake-ups.md.

Consecutive runs differ by up to 15%, even on an idle machine. Variants that run at the same time on the same cores agree within about
1%, so the tables use that method. The experiments were temporary patches.

## The disk

A C program wrote and synced ten files in turn, 1,000 times. Cells are median µs of wall time / CPU in two runs.

| Write | Run 1 | Run 2 |
|---|---|---|
| 264 bytes, as the floor | 426 / 122 | 384 / 121 |
| Two frames of 4 KiB | 435 / 125 | 390 / 125 |
| Two frames of 1 KiB | 422 / 121 | 382 / 120 |
| Two frames of 4 KiB, `O_DSYNC` | 431 / 125 | 384 / 122 |
| Two frames of 4 KiB, `O_DIRECT` and `O_DSYNC` | 424 / 118 | 382 / 118 |

I had expected direct I/O to matter. The cost is in the waits: for the data, the inode and the flush. On one-core hosts with a loop
device, `O_DIRECT` gained no CPU either, and raised the p99 from 106 to 356 ms. The sync method therefore stays that of the floor.

## CPU in `sparse`

Six instances per variant, µs per call in two rounds.

| Variant | Round 1 | Round 2 | Kept |
|---|---|---|---|
| None | 1,771 | 1,735 | |
| A commit stays whole in the write buffer (1c94b57) | 1,653 | 1,624 | Yes |
| The completion event is never read (9eea5c4) | 1,719 | 1,705 | Yes |
| A segment lasts at least 1 s (2a11101) | 1,628 | 1,584 | Yes |
| These three | 1,566 | 1,523 | |
| + no check for deleted files | 1,533 | 1,517 | No |
| + that, and no lock calls | 1,507 | 1,485 | A bound |
| + that check removed, and the writer keeps its processor while it waits | 1,493 | 1,477 | No: it stalls a service with one processor |
| + that check removed, and a raw sync on the writer | 1,377 | 1,358 | No: a stalled disk would block garbage collection |
| + that check removed, and `entersyscallblock` in place of the thread | 1,755 | 1,733 | No |

- One commit in seven crossed a 64 KiB boundary of the WAL and flushed early, in an ordinary system call. That resets the backoff of the
  runtime's monitor thread, which then sleeps 50 times for 20 µs. Its share of the profile fell from 10% to 3%.
- Reading an eventfd makes it report writability, which woke the thread in the network poller.
- **The longer segment helps only a retention under 16 s**, such as the benchmark's 2 s. The default never paid that cost. GC still
  deletes the same 755 to 760 bytes per call.

In alternating runs of 3 s on an idle machine, the three took `sparse` from 1,482, 1,438, 1,554 to 1,420, 1,114, 1,363 µs. The floor
ranged from 931 to 1,099, and the ratios went from 1.36, 1.48, 1.41 to 1.53, 1.15, 1.28.

## The p50 of `latency`

Timestamps in a kernel and a floor that ran at the same time, on a busy machine, divide an excess of 600 µs per call as follows.

| µs | Where |
|---|---|
| 115 | Inserts and the encoding of records |
| 105 | Longer syncs |
| 90 | Two hand-offs from a connection's goroutine to the writer |
| 85 | Protocol and JSON |
| 85 | `BEGIN`, with four lock calls each |
| 70 | `COMMIT` without its I/O, with two lock calls each |
| 50 | The rest |

| Variant | Gain, µs of p50 | Kept |
|---|---|---|
| The sync thread is not used | 130 | Yes (60dc724) |
| No lock calls | 64; 96; 96 | A bound |
| No read locks while the write lock is held | 0; 32; 32 | No: it changes SQLite's locking |
| `BEGIN` ahead of the next input | 32; 64; 64 | No: an idle instance would hold the write lock |
| The connection's goroutine runs the step | 64; 64; 64 | No |
| The same through a coroutine | 64; 32; 64 | No |
| Pages of 2 or 1 KiB; a WAL preallocated in 4 KiB writes | 0 | No |

The histogram's resolution is 32 µs. The thread was chosen by the mean gap between syncs. On a slow disk one waiting client passed that
threshold, and the thread's wake-ups then kept the gaps long. The share of gaps over 4 ms separates that client from random arrivals.

Running the step on the connection's goroutine also saves 3% of `sparse`. But SQLite would grow the stack of every connection's goroutine,
a handler's `runtime.Goexit` would end a connection, and a one-core host has no wake-up to save.

## Outcome

Ratios to the floor in alternating runs of 3.5 s, on 8 cores. The later commits include changes outside storage.

| Machine | Commit | `sparse` CPU | `latency` p50 |
|---|---|---|---|
| Idle | 368a1f4 | 1.59; 1.51; 1.53 | 1.83; 1.57; 1.52 |
| Idle | 2dd9586 | 1.15; 1.20; 1.27 | 1.22; 1.38; 1.37 |
| On a contended host | 368a1f4 | 1.47; 1.29; 1.58 | 1.44; 1.54; 1.43 |
| On a contended host | cfce1fd | 1.09; 0.97; 0.95 | 1.46; 1.21; 1.66 |

The gain in `latency` is not established. Its own p50 was 1.41, 1.22, 1.12 ms before and 1.12, 1.36, 1.39 after; the floor's moved from
0.77, 0.78, 0.74 to 0.92, 0.98, 1.02.

## A second attempt at `latency`

The ratio still ranged from 1.28 to 1.57. A trace of one call's system calls and block requests showed, besides cold user code:

- Two futex calls of 10 to 20 µs, by which a channel send from a connection to the writer woke a thread that found no work.
- Two more before a `pwrite`, which woke the runtime's monitor thread. Its polling then took a fifth of the CPU.
- Eighteen lock calls.
- A write of the inode, 100 µs or more, in the first sync after each 4 ms clock tick. The floor pays that too.

### Method

Simultaneous runs compete for the disk. A temporary patch therefore let the floor and each variant take turns in slices of 60 ms, and
printed exact quantiles. Identical builds still differ by about 4%, and once by 10%. All runs used 4 cores of a contended host.

### Kept

Each row adds to the one above it. Cells are three runs of 25 s.

| Build | p50, µs | Ratio | CPU per call, µs |
|---|---|---|---|
| Floor | 1,060; 1,258; 1,213 | | |
| 999b6e7 | 1,508; 1,772; 1,774 | 1.42; 1.41; 1.46 | 1,561; 1,884; 1,880 |
| The write lock first (bc986e4) | 1,521; 1,826; 1,676 | 1.44; 1.45; 1.38 | 1,566; 1,905; 1,747 |
| An isolated frame resumes the writer inline (64d5bf4) | 1,431; 1,754; 1,678 | 1.35; 1.39; 1.38 | 1,453; 1,789; 1,705 |
| A held processor (f4211db) | 1,361; 1,581; 1,549 | 1.28; 1.26; 1.28 | 1,052; 1,286; 1,249 |

A later run of the last build gave 1.34 and 1.32.

- **The write lock first** leaves two lock calls of six. It gains nothing measurable above. It stays for `sparse` on one core, where the
  calls are cold: 1,432, 1,393, 1,192, 1,287 µs became 1,337, 1,284, 1,156, 1,181 in simultaneous runs. Both measurements applied it
  to 92f16f3, a few commits before the baseline. The earlier objection was that it changes SQLite's locking. In this form other
  connections see an ordinary writer.
- **The inline step** was rejected earlier for the connections' stacks and `runtime.Goexit`. A coroutine has its own stack, and returns to
  its driver before it ends. It brought two hazards of its own: `iter.Pull` discards a panic's stack trace, and a switch from a locked
  thread is a fatal error. Without a minimum idle time, a fast sender would get one sync per frame. The cost is that the thread that is no
  longer woken would have polled the service's sockets during the sync, so the step is inline only while commits average at most 2 ms.
- **The held processor** keeps the monitor thread from suspending itself, so no system call resets its backoff. It requires four
  processors. A burst of goroutines can lack one for 4 ms. With 4 and 8 CPU-bound goroutines on 4 processors, throughput changed by
  less than 1% on average. A forced garbage collection took 638 and 738 µs against 623 and 650.

In simultaneous runs, the three took `sparse` (8 instances) from 1,640, 1,857, 1,917 to 1,593, 1,832, 1,890 µs of CPU, and `dense`
(2 instances) from 70.5, 69.0, 76.2 to 70.1, 71.4, 75.5.

### Rejected

Each is one run, with the ratio without and then with the variant.

| Variant | Ratio | Reason |
|---|---|---|
| The connection spins on its socket for up to 3 ms | 1.54; 1.62 | 2.6 times the CPU |
| The connection waits in a raw `ppoll` | 1.54; 1.68 | Probably because the goroutine that the step made runnable must then be stolen |
| An eventfd wakes the writer through the poller | 1.46; 1.40 | As good as the coroutine, but a saturated process polls only every 10 ms |
| `Update` also resumes the writer inline | 1.40; 1.43 and 1.40; 1.37 | Within noise; 5 to 9% less CPU, but fatal on a caller's locked thread |
| Raw `pwrite` and `fdatasync` in place of the held processor | 1.32; 1.27 | A bound: a stalled disk would block garbage collection |
| Pages of 2 KiB | 1.34; 1.28 and 1.32; 1.33 | Within noise |
| A WAL preallocated in 4 KiB writes | 1.34; 1.29 and 1.32; 1.36 | Within noise |

I had expected spinning to gain the most, and the lock calls to show in the p50. The remaining 300 µs have a flat profile.

### The benchmark's own noise

`bench latency` measured the floor after the kernel. In seven alternating runs of 4 s, the floor's p50 ranged from 0.92 to 1.38 ms.

| Commit | Ratio |
|---|---|
| 999b6e7 | 1.45; 1.41; 1.23; 1.76; 1.85; 1.71; 1.66 |
| f4211db | 1.21; 1.41; 1.42; 1.19; 1.73; 1.06; 1.29 |

The benchmark therefore now alternates kernel and floor in slices of 250 ms. Five alternating runs on 8 cores of an idle machine:

| Build | Ratio | CPU µs per call |
|---|---|---|
| 5bced26 | 1.20; 1.19; 1.18; 1.15; 1.18 | 654; 651; 738; 804; 772 |
| The same without the held processor | 1.39; 1.38; 1.45; 1.40; 1.39 | 1,194; 1,107; 1,166; 1,209; 1,283 |

I had meant to remove the held processor, because it takes one from the service, and kept it for these figures. The floor does not hold one,
and so still pays for the monitor thread. The second row is the comparison on equal terms.

### What a review found

- Two unbalanced calls of `runtime.LockOSThread` in a handler ended the process. The runtime does not report the count, so the writer now
  undoes 16, after each function and before each switch.
- On a saturated process the holder slept on a timer, which made a `synctest` bubble panic after `Shutdown`. It now ends, and skips 64 requests.
- A program with four processors committed once per millisecond, and timed 300 of each operation below. Cells are p50 / p99 in ms from one
  run on tmpfs, before that fix. They show no cost to the service.

| Operation | 52f8178 | With the holder |
|---|---|---|
| A sleep of 2 ms | 2.52 / 3.16 | 2.38 / 3.08 |
| 4 goroutines that each spin for 1 ms | 1.52 / 3.73 | 1.33 / 2.16 |
| 16 of them | 4.69 / 7.18 | 4.54 / 5.60 |

### The early write lock against SQLite's source

A second model reviewer compared `indexlocks.go` with the transpiled `wal.c` of SQLite 3.54.1, and found no bug.

| Case | Why it holds |
|---|---|
| Read marks | After four refusals `walTryBeginRead` takes the highest usable mark, or retries and reaches the VFS. Other readers update the marks themselves. |
| Restart of the WAL | `walRestartLog` needs read lock 0 and a lock on all four marks at once. Both always reach the VFS. |
| Recovery | It requests and releases the write lock, which ends the early one. The rest of that `BEGIN` is ordinary. |
| Another checkpoint | Without the write lock, every mode becomes passive. It copies at most up to the writer's snapshot, and cannot restart or truncate. |
| A statement that is open at `COMMIT` or `ROLLBACK` | The write lock lasts until it ends. An application's rows are closed before that. |
| Exclusive locking mode | The guard refuses the pragma. |

`TestOtherProcessReadsWritesAndCheckpoints` passed 150 runs in a row. It also passed with 150,000 rounds beside a third process, in which
SQLite 3.40.1 in C made 3,880 integrity checks and 2,511 writes. If the implied read lock does not keep the write lock, 3 of 5 runs fail.
