# The fixed cost of a commit, below the engine

## The problem

With early results and [commit pacing](commit-pacing.md), half of the profile of `capacity` lay in the database, the log, replication and the sockets. The plan was to remove wake-ups
from each write of the log, the zeros that extend it, the system calls that wake Go's monitor thread, and packets. **It gained about 1% of the CPU.** This entry has the bound of each lead.

The profile is flat. Context switches and their interrupts are 23% of it, at 45 per commit. About 13 of those belong to replication and the log, by a count of their events. The rest
follow call frames, the load generator's timers, and the threads that the runtime wakes to replace a poller.

## Bounds

A temporary build switched variants between rounds of one run. Some are unsafe, and only bound a gain. `capacity` on four cores of a shared machine, at 2,300 calls a second per core
with commits 16 ms apart. Cells are medians of 21 rounds.

| Variant | Context switches per call | Write of the log, ms | Commit, ms | p99, ms (quartiles) |
|---|---|---|---|---|
| Before | 6.21 | 2.06 | 5.22 | 59 (54 to 69) |
| AIO, which needs neither io_uring's worker nor the submitting thread | 6.70 | 1.55 | 4.55 | 64 (54 to 74) |
| io_uring without its worker, by an ordinary call | 6.67 | 2.10 | 5.66 | 65 (58 to 72) |
| The same by a raw call, which can block | 5.86 | 1.74 | 4.68 | 56 (53 to 60) |
| No [checks of the files' paths](file-checks.md) | 6.58 | 1.92 | 4.67 | 57 (52 to 62) |
| A patched runtime whose monitor thread sleeps at least 3 ms | 6.04 | 1.90 | 4.67 | 53 (49 to 58) |

The CPU per call was 407 to 416 µs in all. So the safe ways to save a wake-up of the log lose it again to the monitor thread, and that thread is the largest single item.

## The monitor thread

An ordinary system call that finds it asleep costs about 60 polls. A trace of `futex` counted 7 to 9 such wake-ups a second per node:

| Cause, % | `capacity` | `sparse` | Now |
|---|---|---|---|
| The diff reads a page of the database | 23 | 1 | Stays |
| The diff reads a frame of the WAL | 18 | | **Read through the WAL's mapping,** if a raw `mincore` finds its pages in memory |
| `statfs` in each tick of replication | 15 | 46 | **A raw call** on ext4 and tmpfs, unless the directory has a project quota |
| `/proc/stat`, for the pacing | 10 | 15 | Stays. In a container it can be a FUSE file |
| The WAL's mapping is made writable | 6 | 14 | Stays |

| Gain | Before | After |
|---|---|---|
| The WAL's reads: thousand `nanosleep` calls a second in `capacity --rate-factor 3`, three alternating pairs | 10.3; 10.9; 11.1 | 9.3; 10.0; 10.5 |
| `statfs`: context switches per call at 150 calls a second per core, on tmpfs of a quiet machine | 40.8 | 38.5 |
| `statfs`: CPU µs per call in `sparse --instances 6`, four simultaneous runs | 2,533; 2,496; 2,383; 2,464 | 2,498; 2,532; 2,358; 2,446 |
| Both, in the same runs | | 2,487; 2,486; 2,353; 2,427 |
| Both: p99 in ms at 2,500 calls a second per core on a quiet machine, median of 30 rounds | 54 | 52, within the noise |

The cost is about 140 lines. A page can be evicted between `mincore` and the copy, like a page of the program's code. The peak RSS in the first three pairs was 83; 86; 85 MiB before and 87; 88; 85 after.

## Rejected

| Variant | Result |
|---|---|
| 1,024 cached pages for the diff instead of 256 | 28% fewer `nanosleep` calls, and a p99 of 52 against 52 ms on the disk and 45 against 49 on tmpfs. It costs 3 MiB per leader. I expect no gain with a real retention, which reuses a free page after days instead of 2 s |
| A raw `preadv2` with `RWF_NOWAIT` for the database | Not built. I could not rule out that it waits in readahead or in an update of the access time |
| `statfs` once a second | Not built. A follower's free space would reach the leader later |
| Larger steps of the log's growth | Not built. 9% of the writes extend a file in the first 5 s and about 1% after 15, and their median is only 1 ms longer |
| A connection's reader syncs the log up to a mean of 10 ms instead of 2; or never | A p99 of 54; 52 against 54 ms, and 6.4; 6.7 context switches per call against 6.5 |
| No compression | The same CPU, 12% more allocated bytes |
| `TCP_QUICKACK` off before each read, not only after each write | 10,236 packets a second against 10,194 |

## Packets

`net_dev_queue` on the loopback device, one run each. A commit already needs only its entries and their acknowledgement, and its commit index has no message.

| % of the packets | `capacity`, 2,350 calls/s per core | `sparse` at half its rate |
|---|---|---|
| Calls and results | 61 | 27 |
| Entries and their acknowledgements | 18 | 38 |
| Ticks of replication | 2 | 6 |
| Probes of links and their answers | 2 | 5 |
| Bare TCP acks after the delay of 40 ms | 4 | 17 |
| Other bare TCP acks, mostly after a second frame in one direction | 12 | 9 |

No socket option that I tried removes the acks. [Datagrams](fleet-tail.md) did.
