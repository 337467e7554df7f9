# Thread wake-ups at low load

## The problem

At the baseline, a sparse call cost 1,770 µs of CPU against a floor of 900 to 1,050 µs, and six
instances at the user's rate saturated a one-core machine, with 150 context switches per call. A
profile of `bench sparse`, kernel included:

| Share | Where |
|---|---|
| 25% | The Go runtime's monitor thread (`sysmon`), nearly all in `nanosleep` |
| 15% | `fsync` |
| 15% | The Go scheduler: futexes, `epoll`, spinning |
| 14% | The rest of the commit |
| 11% | TLS and sockets |
| 9% | Inputs and application functions |

I had expected the scheduler to lead, and the fix to be a commit on the submitting goroutine. But
the monitor thread sleeps only while every processor is idle, any ordinary system call wakes it, and
it then polls every 20 µs. A processor whose goroutine is in `fsync` does not count as idle. In a
virtual machine each poll is a timer interrupt and an exit to the host.

## Options

Commit `56b5f9a` has every variant behind the environment variable `X`. Each cell is CPU µs per call
in three runs. On 8 cores the variants ran one after another; on one core (6 instances) they ran at
the same time on separate cores.

| Variant | `X` | `sparse`, 8 cores | `sparse`, 1 core | `latency` p50, ms |
|---|---|---|---|---|
| Plain writer | | 1,916; 1,950; 1,990 | | |
| `Wait` does not wake the writer | `w` | 1,923; 1,954; 1,979 | 1,460; 1,379; 1,391 | 2.11; 1.42; 1.34 |
| + the submitter runs the step | `wiu` | | | 1.79; 1.46; 1.54 |
| + raw calls; the sync releases its processor | `wbrlat` | 1,769; 1,849; 1,849 | 1,374; 1,315; 1,322 | |
| The same; the submitter runs the step | `wbrlatiu` | 1,858; 1,808; 1,902 | | |
| + raw calls; **sync thread** | `whrlat` | 1,710; 1,763; 1,734 | 1,270; 1,083; 1,135 | 2.24; 1.73; 1.66 |
| + raw calls; raw sync | `wfrlpat` | | 1,026; 823; 932 | |

"Raw calls" are socket reads and writes (`r`) and WAL index locks (`l`) that bypass the scheduler,
an alarm that is never postponed (`a`) and a first resend timeout of 200 ms (`t`). Added one at a
time on a busy machine, `r` and `l` gained 1 to 2% each and `a` and `t` nothing measurable. They
matter only together: one ordinary call per commit is enough to wake the monitor.

- **`Wait` without a step** gained 2 to 5% in concurrent runs on a busy machine and nothing above. It
  stays because in `dense` it also removes a database read for calls that finished before their
  watcher was registered.
- **The submitter runs the step.** No gain outside the noise. It would also run one caller's
  function on another's goroutine, past that one's deadline. Dropped.
- **The sync releases its processor** (`entersyscallblock`). The monitor sleeps during the sync, but
  the return from the call wakes it again. On one-core machines, context switches did not fall.
- **Raw sync.** The bound, at 30 to 40%. The runtime cannot stop a goroutine in a raw call, so a
  stalled disk would freeze the whole service at its next garbage collection. Rejected, also in the
  form "only while recent syncs were fast", since the first stall is the one that matters.
- **`io_uring` or Linux AIO.** Not built. Container runtimes deny the first by default, and the
  second moves the sync to a kernel thread, whose CPU the benchmark would no longer count.
- **Sync thread.** A goroutine tells the runtime once that it enters a blocking call, and then loops
  in raw calls: wait for an eventfd, `pwrite`, `fdatasync`, signal another eventfd, which the writer
  awaits in the network poller. Nothing wakes the monitor, and a stalled disk holds no processor.

## Decision

The sync thread with raw calls (`internal/rawio`): 10 to 12% less CPU on 8 cores and 13 to 21% on
one. Its two wake-ups cost 0.1 ms per commit, a fifth of the p50 in `latency`, so it serves only
small commits whose mean gap is at least 1.5 ms. It costs one thread and two descriptors per database,
and depends on two runtime functions that Go keeps available for such use.

The floor does not use it: it is what a plain Go program achieves. A service whose own code makes
system calls around each call wakes the monitor anyway, and gains less.
