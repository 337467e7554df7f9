# Hand-offs through the network poller

## The problem

With the log on [io_uring](io-uring.md), a quarter of the CPU of `sparse` still went to waking, scheduling and parking threads, at about 38 context switches per call of three commits.
A send on a channel wakes an idle thread, although the sender is usually about to wait and could run the receiver itself. A single goroutine per node is not an option,
since the writer runs the application's functions ([poller-timers.md](poller-timers.md)).

## Options

A waiter borrows an eventfd and waits for it in the poller. The notification is a raw write, and the next thread that polls resumes the waiter. One build with switches ran all variants at once on a
quiet machine, each as `sparse --instances 12` on six cores.

| Hand-offs through the poller | CPU µs per call, six runs | Mean gain |
|---|---|---|
| None | 2,660; 2,439; 2,571; 2,591; 2,618; 2,789 | |
| To the writer, from a majority, and to the log's task | 2,617; 2,427; 2,516; 2,493; 2,546; 2,662 | 2.6% |
| + the end of a batch delay | 2,561; 2,310; 2,552; 2,567; 2,546; 2,710 | 2.7% |
| **+ from the writer to the application** | 2,528; 2,254; 2,510; 2,489; 2,501; 2,654 | 4.7% |
| None, with `GOMAXPROCS=1`, as the bound | 2,086; 1,855; 2,021; 2,009; 1,981; 2,093 | 23% |

In three earlier runs, each of the first three hand-offs alone gained 1 to 2%, within the noise.

**I had expected most of the bound, and got a fifth.** The wake-ups by sends vanished from the profile, but those by the runtime grew: a thread that returns from a blocking poll
wakes another to replace it. That one then waits in the poller, where the eventfd wakes it. So an event loop on Go's poller cannot gain more either, however few goroutines it has.

## Decision

All signals of a node work this way, if it has several processors. A pool of 16 descriptors serves them, and further waiters use their channels.

The cost: in a process whose processors are all busy, the runtime polls only every 10 ms, where a send would have run the receiver next. After one notification that took over 4 ms, waiters
use their channels for a second.

The floor got the same signal. Three alternating runs against the parent on a quiet machine, of 1.5 to 3 s each:

| | Before | After |
|---|---|---|
| `sparse` on 32 cores: CPU µs per call | 3,370; 2,790; 2,924 | 2,744; 2,855; 2,645 |
| `latency`: CPU µs per call | 1,996; 1,995; 1,984 | 1,850; 1,697; 1,637 |
| Its p50 in ms, and the ratio to the floor's | 2.05, 1.56; 2.03, 1.61; 2.03, 1.59 | 1.94, 1.51; 1.78, 1.48; 1.76, 1.47 |
| `dense`: thousand calls a second, p99 in ms | 58, 78; 71, 50; 68, 54 | 63, 60; 68, 52; 77, 45 |

## Where the CPU goes

Shares of `perf` samples on a shared machine, in %, one run each. The kernel thread that finishes each sync ran on another core, and is missing. `capacity` had two cores and 1,690 calls a second on each.

| Component | `sparse`, AIO | `sparse`, io_uring | + signals | `capacity`, io_uring |
|---|---|---|---|---|
| Waking, parking and scheduling threads; `epoll` | 19.2 | 24.1 | 19.1 | 15.7 |
| The monitor thread | 6.3 | 1.3 | 1.5 | 2.2 |
| The log's write, with its worker thread | 12.8 | 14.5 | 14.5 | 8.8 |
| System calls of sockets | 11.1 | 12.0 | 10.9 | 8.3 |
| TLS, transport and wire format | 7.7 | 7.3 | 7.7 | 9.2 |
| SQLite and the store, with the leader's proposal | 20.6 | 20.5 | 22.4 | 27.4 |
| The rest of replication | 8.6 | 7.6 | 7.9 | 5.9 |
| Protocol, engine, node and JSON | 6.7 | 6.6 | 6.9 | 11.7 |
| Alarms, signals, Go's collector, stack growth, load generator and others | 7.0 | 6.1 | 9.1 | 10.8 |

Ordinary system calls are 1% of `sparse`, and none belongs to each commit: followers' writes to their databases, the WAL's growth and `/proc/stat`.

## What to try next

- **A poller of the node's own,** or sockets on the ring, awaited by one thread that the runtime does not replace. That is the remaining 18% to the bound. The wait would be an ordinary call, which wakes
  the monitor thread, or a raw one, which holds a processor. A service that needs only one core gets the whole gain today with `GOMAXPROCS=1`.
- **Fewer writes and packets per commit** are what is left for `capacity`: all scheduling is 18% of it, so even a perfect loop cannot double it.
- The benchmarks' load generator sleeps on runtime timers, which wake the monitor thread for each call. The floor pays that too. I left it, so that the figures stay comparable.
