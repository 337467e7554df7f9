# Hand-offs and bytes in `dense`

## The problem

`dense` needed 10 to 15% more calls a second, and `capacity` a lower p99. Runs of one build on a quiet machine differed by as much, so no smaller gain could be seen.

## Method

A temporary build chose a variant by the wall clock, the same in all processes, in shuffled slots of 200 ms (400 in `capacity`). Calls that ended in the last three quarters of a slot counted for its variant.
All variants then meet the same host. A mean of 12 runs of 26 s is precise to about 1%. Work that a variant leaves for later, such as a follower's apply, is charged to all of them.

## The profile

At a53895c3, on four shared cores. Each sample belongs to the innermost function of this project. Shares are in %, from one run each.

| | `dense`, tmpfs | `sparse`, disk |
|---|---|---|
| Go's scheduler; its monitor thread | 7.5; 2.8 | 26; 3.9 |
| Parking and resuming the application's goroutines | 5.5 | 0.5 |
| SQLite's own code | 7.6 | 4.4 |
| System calls of sockets; TLS | 3.7; 3.5 | 8.7; 2.5 |
| io_uring's submission and worker | 2.8 | 11.4 |
| Writes and reads of the database files | 3.6 | 0.3 |
| Compression and decompression | 2.8 | below 0.2 |
| The checks of the files' paths | 1.0 | 3.6 |
| `encoding/json`; walks of the stack | 1.6; 1.4 | 0.4; below 0.2 |
| Go's collector, sweeper and scavenger | 2.4 | 1.1 |

The rest is hundreds of functions of at most 1%, and in `sparse` Raft's 3.6%. In `sparse`, an ordinary system call woke the monitor thread 7.5 times a second per node, from about ten call sites, the largest with about a quarter.

## Variants in `dense`

Eight cores of a quiet machine, with its disk. Cells are thousand calls a second, and the share of calls above 50 ms.

| Variant | Six runs | Twelve runs |
|---|---|---|
| Unchanged | 74.9, 2.2% | 74.6, 2.0% |
| **The sender writes every full frame itself** | | **77.3, 1.6%** |
| A follower's reader never syncs the log itself | | 75.8 |
| Entries of 120 KiB instead of 64 | | 75.5 |
| A hold ends at 0; 64; 88; 256 inputs instead of 128 | 74.5; 76.1; -; 73.0 | -; 74.6; 76.0; - |
| The writer yields never; three times | 74.5; 75.2 | |
| A second pass over inputs and jobs | 74.7 | |
| No compression | 71.1 | |
| `s2.EncodeBetter` | | 71.3 |
| A wait ignores its context, as a bound | 76.3 | |
| No walk of the stack, as a bound | | 75.8 |

I had expected the pacing to cause the 12% of idle time, and the first series seemed to confirm that for 64 inputs. The second did not. Compression, which cost as much as it saved in [earlier pairs](dense-cpu.md) on tmpfs, gains 5% on a disk.

## Kept

| Change | Its gain |
|---|---|
| The sender writes a series of full frames itself up to 384 KiB, and a pause of 1 ms ends a series. Before, the second full frame in a row went to the connection's writer goroutine, even from the next commit | Six further runs: 72.3; 71.9; 73.7; 76.7; 68.7; 75.3 became 71.1; 75.1; 76.9; 77.7; 69.3; 78.0, which is 2%. If a follower's reader also synced full frames itself, the mean was 73.3 against 74.7. Beside `large-echoes`, 4.4% of the small calls took over 50 ms with either rule |
| A wait at a node walks its stack once instead of twice, and a watcher that already has an owner does not enter the list of operations | With the [one buffer for the log's writes](peak-memory.md#scratch-buffers), in three simultaneous pairs on tmpfs: 130, 115 and 132 µs per call became 128, 111 and 129. The second walk was 0.4% of the profile, and the list at most 0.6% |

A build with a profile of `dense` for `-pgo` took 126, 113 and 129 µs in the same runs, against 128, 111 and 129. That is no gain, and a library cannot choose it anyway.

## Variants in `capacity`

Four cores at 3,024 calls a second each. Cells are the share of calls above 50 ms, in %, in six runs.

| Variant | Runs |
|---|---|
| Unchanged | 4.5; 0.5; 1.2; 0.9; 0.1; 3.1 |
| 0.8 times the interval between commits | 14.2; 1.7; 2.4; 2.0; 0.4; 7.2 |
| 1.2 times | 4.6; 1.9; 0.8; 1.2; 0.2; 10.1 |
| A hold ends at 32 inputs | 11.1; 1.6; 0.7; 0.7; 0.3; 5.2 |
| The second follower gets a commit after 1.5 mean commits instead of 3 | 8.6; 1.7; 2.3; 0.8; 0.2; 5.8 |

So the interval is at its optimum, and the same build holds or misses the p99 at this rate, depending on the minute.

**Not built: a callee that ends its hold for a call that has already waited long.** In a queueing model of the 24 nodes with equally many commits, the best such rule took the p99 from about 47 to 44.6 ms.
That needs a call's age in each frame, and the model lacks the feedback of further commits on saturated cores.

## `cancel-race` is no worse

It had seemed so on a host for which the virtual CPUs waited 2 to 71 s per run. Here they waited at most 0.3 s. Seeds 1 to 4 ran a53895c3, and 5 to 7 also had the buffer and the single walk. All had 0 violations.

| `--duration 30s`, 32 cores | b445def9 | Now |
|---|---|---|
| p99 of all calls, ms | 65; 57; 58; 63; 96; 60; 59 | 61; 54; 49; 52; 39; 61; 53 |
| p99 of cancels, ms | 27; 25; 20; 23; 69; 28; 33 | 28; 25; 28; 31; 19; 27; 32 |

In both, the cancels above 20 ms cluster after the kills. **On cores that other programs saturate, it is slower:** at half the rate, on four cores beside builds, the p50 was 17; 12; 18 ms against 12; 11; 13,
the p99 of all calls 105; 77; 96 against 102; 88; 89, and that of cancels 61; 35; 72 against 44; 38; 48. It made 11 to 19% fewer syncs, so I attribute that to the pacing, which cannot shorten the queues that other programs cause.

## The other paths

Their profiles are still flat. In an echo of 4 MiB of JSON, the largest parts are the writes of the database files and the sockets' system calls at 9% each, receiving and SQLite at 8%, the log's worker at 7%, and
encrypting and `encoding/json` at 5 to 6%. In 120,000 cancels at nodes, with their setup, SQLite has 15%, sockets 6%, the scheduler 5%, the collector 7%, and stack growth 3%. I changed neither.
