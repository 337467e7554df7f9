# A slow CPU without privileges, and what goodput measures

## Problem

The collapse of an overloaded callee could be reproduced only with a script that pinned 12 busy loops to its core. The share that it got
depended on its number of threads. cgroups need root.

## The fault

The supervisor reads the process's CPU clock each millisecond, and stops it with SIGSTOP while a token bucket is overdrawn. All figures are
from one run each on a busy 32-core virtual machine, at 79e4adc's flow control, with 900 senders.

| Design | Result |
|---|---|
| Resume as soon as the balance is positive, share 0.1 | 100 to 300 calls/s, and a restart of 7 s |
| Resume when the bucket holds its share of 50 ms, share 0.1 | 30 to 255 calls/s under a rising load |
| The same, share 0.5 | 2,200 calls/s without a queue, and 4,500 with one |

I blamed the cost of stopping and waking threads for the first row. The second shows that this was a wrong guess. A profile gave the real
causes: a TLS handshake costs the server 1.3 ms, so 900 take 12 s at that share, and a call that has a commit to itself costs about 500 µs. The
period stayed because it resembles a container's limit.

Capacity is thus not one number: a saturated callee batches, and does twice the work per CPU second. My first burst of "twice the capacity" was
absorbed without a queue. The scenario uses a quarter of a core and 4,000 calls/s.

## Goodput

The report needs to know when the overload is. A scenario key would not exist in users' files, and the phase with the highest rate misses a
collapse that outlasts its burst. It is therefore derived from the history: a second is overloaded if the waiting calls exceed one second of the
best rate at both its ends. That includes the drain. Only the load counts, because faults end with it, and a drain on a whole core would set a
best rate that the limited process never could reach.

A restart is left out until 5 s after the new process has started. With the 2 s that count as touched, the handshakes alone would halve the next
window at small shares. Ending it at each sender's first result was rejected, since a collapse would then never end its restart.

## A drain with slow commits depended on the seed

A change to the node shifted the random stream, and `TestSlowPathsKeepThroughputOfBacklog` fell from 893 to 758 calls a second, against a limit of 822. At b70e4a4,
3 of 12 runs with six seeds were below that limit. The callee's window quadruples per round trip, and the caller learns of starts two slow commits late. It
therefore reached its limit on outstanding calls and stopped asking for turns, and the callee then idled for up to 2 s.

| Change, in 28 runs with 14 seeds | Lowest rate | Runs below 822 |
|---|---|---|
| None | 748 | 8 |
| The limit covers 8 s of starts instead of 4 (chosen) | 840 | 0 |
| That, and the window is capped at three round trips of the measured rate | 743 | 5 |

Letting turns expire after the longest recent turnaround changed none of 12 runs.

The price is that a callee which stops committing can hold twice as many calls of one caller.
