# The writer as an ordinary task

## Problem

At `79e4adc`, four optimizations of the engine and the transport reached into the embedding program, and the simulator ran none of them
as production did. small-commits.md and thread-wake-ups.md describe what each had gained.

| Optimization | Reach |
|---|---|
| The writer was a coroutine, which a connection could resume inline | The runtime aborts when a coroutine switches from a locked thread. The writer undid 16 `LockOSThread` calls, so 40 ended the process |
| Raw system calls on sockets | They hid from the Go scheduler |
| A timerfd for the batch delay | A raw system call, and a descriptor per kernel |
| Two package-level bounded pools | One mutex for all kernels of a process, and buffers that outlived them |

A higher unlock count would only move the limit, since the runtime does not report the depth. So each was removed, in its own commit.

## Cost of each removal

CPU µs per call, on Go 1.26.8 and an AMD EPYC virtual machine that was busy with other work. The five builds ran at the same time on the same
8 cores, three times for 5 s, so compare the figures at one position within a column. `dense` had `--instances 2`.

| Commit | Removes | `bench latency` | `bench dense` |
|---|---|---|---|
| `1dd6442` | | 1,711; 1,295; 1,607 | 73.5; 73.3; 68.7 |
| `3092ffa` | The coroutine | 1,781; 1,345; 1,684 (+4%) | 75.2; 67.5; 70.8 |
| `64ceaa4` | Raw socket calls | 1,884; 1,346; 1,797 (0 to +7%) | 77.7; 69.3; 72.3 (+3%) |
| `396c8a8` | The timerfd | 1,826; 1,449; 1,763 | 72.1; 70.4; 70.1 |
| `aaf962b` | The bounded pools | 1,887; 1,476; 1,778 (+2%) | 79.4; 82.8; 73.8 (+5 to +18%) |

The p50 of `latency` went from 2.91, 2.56 and 3.14 ms to 3.07, 2.72 and 3.20 ms over all four. Neither benchmark is built to start batch
delays, so they say little about the timerfd. Its cost on a saturated one-core host was not measured.

A busy machine understates the cost of a thread wake-up. Alternating runs of 3 s on 8 cores of an idle machine:

| Commit | `latency` p50, ms | `latency` CPU, µs | `dense`, thousand calls/s |
|---|---|---|---|
| `1dd6442` | 1.01; 1.14; 0.88 | 652; 715; 581 | 117; 102; 136 |
| `3092ffa` | 1.22; 1.10; 0.98 | 799; 742; 674 | 118; 118; 133 |

So the coroutine was worth 4 to 23% of the CPU of a lone call, and nothing under load. The same comparison for the socket calls met a contended
host in two of three rounds, and showed no difference in `latency` in the third (671 and 666 µs).

## What was won back

I had expected `sync.Pool` to be free. Restoring one pool at a time showed that the frames' decoders are the whole loss. They pass from a
reading goroutine to the writer, and a `sync.Pool` keeps them per processor. Six simultaneous rounds of `dense`:

| Variant | CPU µs per call |
|---|---|
| Both bounded pools | 78.7; 78.6; 79.0; 80.9; 72.1; 68.3 |
| Both `sync.Pool` | 82.6; 83.1; 84.6; 84.3; 75.0; 71.0 |
| Bounded for frames only | 79.5; 79.2; 80.9; 80.9; 72.6; 68.3 |

Each engine now has a free list of 16 frames, a buffered channel that the simulator runs too. At `e0655f5`, where a call cost twice as much
for other reasons, it saved 1.2 to 2.9 µs of 148 to 169. Socket buffers stay in a `sync.Pool`.
