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
