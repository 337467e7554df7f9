# The log's write through io_uring

## The problem

AIO's submit has to be an ordinary system call ([raw-io.md](raw-io.md)), so each write of the log woke the runtime's monitor thread: 6% of the CPU of `sparse`, and half of the
context switches of `capacity`. Linux also destroys a killed process's AIO contexts before it closes its sockets, which delayed each failover ([failover-tail.md](failover-tail.md)).

## Options

One build with a switch. All variants ran at once on a quiet machine with one disk, each as `sparse --instances 12` on six cores of its own, in three runs of 4 s.

| Write and sync | CPU µs per call | `core_us_per_call` | p50, ms |
|---|---|---|---|
| Blocking `pwrite` with `O_DIRECT` and `O_DSYNC` | 3,832; 3,537; 3,720 | 4,270; 3,941; 4,119 | 6.0; 5.4; 5.8 |
| AIO | 2,892; 2,785; 2,791 | 3,125; 3,005; 3,007 | 8.4; 7.5; 8.3 |
| **io_uring: a write with `IOSQE_ASYNC`, submitted by a raw call** | 2,745; 2,419; 2,507 | 2,938; 2,645; 2,729 | 9.0; 7.8; 8.3 |
| io_uring: a splice from a pipe, which its worker executes synchronously | 3,001; 2,792; 2,839 | 3,276; 3,051; 3,031 | 5.7; 5.4; 5.6 |

AIO stays as the second choice: Docker's default profile denies io_uring, and blocking calls cost a third more. The floor uses the same file type as the log.

I had hoped for the splice, which needs no kernel thread for the sync and should not depend on the submitting thread. Its p50 is lower on a contended disk, like that of the blocking call. But
it saves no CPU, and alone on the disk it was slower: a p50 of 1.98; 2.21; 2.59 ms in `latency`.

| Three runs each | AIO | io_uring |
|---|---|---|
| `failover`, first 23 s, on 8 cores of a shared machine: `all_p99_ms` | 46; 68; 41 | 34; 19; 32 |
| Its `failover_max_seconds` | 0.15; 0.18; 0.14 | 0.06; 0.10; 0.11 |
| `latency`: p50, ms | 1.98; 2.27; 1.97 | 1.86; 2.18; 2.18 |
| `dense`: thousand calls a second, p99 in ms | 72, 55; 78, 49; 68, 55 | 69, 52; 78, 51; 65, 55 |
| `capacity --rate-factor 5` on two saturated cores: p50 and p99, ms | 31, 122; 29, 64; 29, 58 | 30, 137; 30, 65; 27, 65 |

So it pays with idle cores and after a crash, and not at saturation. The worker thread of io_uring takes back part of what the monitor thread cost: one more wake-up per write.

## The submitting thread

Linux reports the completion of a direct write through the thread that submitted it, and Go may meanwhile have given that thread to a goroutine that blocks on another disk.
So a request is abandoned after 50 to 100 ms, and the same bytes are written with a blocking call, as are all batches of the next second. The abandoned request keeps its buffer, and
no other data goes to its range until it has completed. If the disk itself delayed it, it can rewrite synced blocks with identical bytes. That relies on atomic sector writes.

The timeout is a timerfd that most writes need not set. A read deadline would be a runtime timer, whose presence makes idle threads interrupt each other.
