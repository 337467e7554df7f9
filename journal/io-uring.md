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

## The submitting thread

Linux reports the completion of a direct write through the thread that submitted it, and Go may meanwhile have given that thread to a goroutine that blocks on another disk.
So a request is abandoned after 50 to 100 ms, and the same bytes are written with a blocking call, as are all batches of the next second. The abandoned request keeps its buffer, and
no other data goes to its range until it has completed. If the disk itself delayed it, it can rewrite synced blocks with identical bytes. That relies on atomic sector writes.

The timeout is a timerfd that most writes need not set. A read deadline would be a runtime timer, whose presence makes idle threads interrupt each other.
