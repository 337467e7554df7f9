# A function that only computes stopped its node

## The problem

While I read the runtime's scheduler for [io-uring.md](io-uring.md), I noticed what ends the monitor thread's sleep: an ordinary system call, or the
next runtime timer, or a minute. Returning from the network poller does not. Since sockets are raw, alarms are on a timerfd and a leader's transaction takes no locks,
a handler could start with none of them.

That thread is what preempts a goroutine, and what polls the network when no other thread does. With one processor, a loop of 1 s after such a wake-up let 0 of 18 alarms
run. A handler that computed for longer than the election timeout would thus have cost the node its leaderships, and it stopped the application's other goroutines too.
With more processors the same follows, by my reading, when a writer resumes from the log's completion, since that wakes no second thread.
`TestComputingHandlerDoesNotStopAProcessWithOneProcessor` failed on a service of three nodes: its handler was not preempted in 10 s.

The benchmarks hid this, because their load generator always has a runtime timer pending.

## Options

| Option | Result |
|---|---|
| An ordinary system call before each function | Not built. It restores the monitor thread's polling, which cost 14 to 18% of `sparse`. |
| Replication's tick on a runtime timer | Not built. A quiescent node ticks once a second, and a sleeping monitor thread does not notice an earlier timer. |
| **A runtime timer of 250 ms while application code has run recently,** and one ordinary call when it starts | Chosen. An idle node has neither. |

A computation is thus preempted after at most 250 ms, and from then on every 10 ms as usual.
