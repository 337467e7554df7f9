# Sockets and the log without blocking system calls

## The problem

At low load per node, a third of a replicated call's CPU went to Go's scheduler and monitor thread. Every ordinary system call wakes
the monitor, and one that sleeps, like `fdatasync`, has its processor handed to another thread (`thread-wake-ups.md`). The plan was raw
system calls for the sockets, and Linux AIO with a raw `io_submit` and `RWF_NOWAIT` for the log.

## Sockets

`sendto` and `recvfrom` with `MSG_DONTWAIT`, and the `setsockopt` after each write, are raw. `bench capacity --rate-factor 0.5` on 6 cores:
4,851; 5,021; 4,703 µs per call became 4,723; 4,782; 4,732. Builds with the race detector keep ordinary calls, from which it learns
that a send precedes its receipt.

The read that only finds `EAGAIN` stays. `syscall.RawConn.Read` clears the poller's readiness before its callback, so without that read
an arrival is lost. A short read also does not prove that no FIN is pending.

## The log

Three variants at a time on two cores each, 12 nodes at 333 calls a second, on a busy machine. Each figure is one run.

| Write and sync | Process CPU per call, µs | Context switches per run, thousands | Fault |
|---|---|---|---|
| `pwrite`, `fdatasync` | 4,546 | 285 | |
| One blocking `pwrite` with `O_DIRECT` and `O_DSYNC` | 4,680; 4,488 | 281; 284 | |
| **AIO, ordinary `io_submit`** | 4,001; 4,049; 4,029; 4,317; 4,276 | 213 to 222 | |
| AIO, raw `io_submit` with `RWF_NOWAIT` | 3,718; 3,493 | 153; 150 | Stops the process |
| `io_uring` with `IOSQE_ASYNC`, direct | 3,637; 3,811; 3,605; 3,801; 4,008; 3,524 | 184 to 188 | Depends on the submitting thread |
| The same, buffered | 4,017; 4,131; 4,173 | 216 to 223 | |

- **My wrong assumption was that `RWF_NOWAIT` keeps `io_submit` from blocking.** During `fsfreeze`, which precedes many disk snapshots, a raw
  submit made a sleep of 50 ms and a garbage collection on another goroutine take 829 ms, the rest of the freeze. With an ordinary call they took 54 ms.
  `TestFrozenFileSystemDoesNotStopTheProcess` keeps that from coming back.
- **`io_uring`** passed that test with a raw call. But Linux completes a direct write on the thread that submitted it, and Go reuses that
  thread, for example for a database's sync or the application's blocking call. With another goroutine blocked on another file system,
  a log write took 715 ms instead of 0.5. `runtime.LockOSThread` around the write cures that, but costs 208 to 218 thousand switches, against 190 to 194 for AIO and
  177 to 187 without the lock. On that later commit, the unsafe variant saved 2, 13 and 2% of the CPU. Docker also denies `io_uring` by default.

[io-uring.md](io-uring.md) later removed that dependency. Without io_uring, the log uses AIO with an ordinary submit, and awaits the completion in the poller. It needs no `RWF_NOWAIT`, so writes that extend the file or
meet cached pages take the same path.

Against its parent, at `--rate-factor 0.7` on 6 cores: 3,614; 3,572; 3,607 µs per call became 3,244; 3,547; 3,427. `dense` did not change: 135 and 146 µs
became 132 and 144. The floor, given the same sockets and file, fell from 2,692; 2,778 to 1,837; 1,874 µs.

## What AIO costs

- **A kernel worker finishes each sync,** on the core that takes the disk's interrupts, so the process's CPU omits it: an estimated 80 µs per call. A disk with one queue
  sends all of that to one core. With other load on that core, the p50 of `latency` was 4.0; 5.5; 4.7; 4.9 ms, against 4.4; 3.9; 3.8; 3.7 with `fdatasync`.
- **A killed process closes its sockets later,** because Linux first destroys its AIO contexts: after 59 to 101 ms on a busy machine, instead of 1 or 2. That adds to
  a failover after a crash.

## What remains

Of the busy time in `capacity`: sending 11%, of which TLS 1.7; the log's write 8%; the monitor thread 7%, besides 1.3% to wake it; receiving 5%. The `setsockopt` is 0.2%.
The zeros that extend a file cost 1%, and only until it has its full size. I left them on the commit path: a background writer would take the inode's lock, for which the next batch would wait.

## Crash safety

- Zeros pad each batch to 4 KiB, inside its length and checksum. The reader and the damage check therefore know no block size, and a log of
  version 1 continues at its unaligned end. 512 bytes would be legal on most disks, but share a physical sector with synced batches.
- Rotation still counts the file's bytes, so the bounds on disk space hold, and small batches rotate more often.
- A request can outlive a killed process. It keeps its descriptor's `flock`, for which the next process waits.
- Linux waits for RCU grace periods when it destroys an AIO context, at `Close` and at a process's exit. Contexts are therefore created by the first write:
  with two per node from the start, the tests of package `replication` took 23 s instead of 2.5.
