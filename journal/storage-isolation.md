# Removing what reached outside the kernel's databases

## Problem

The database layer replaced `fcntl`, the page cache and the kind of sync for every SQLite database of the program, and made system calls
that the Go scheduler did not know about. A lock that took 4 s on one of the program's other databases stopped garbage collection for 3.9 s.
The simulator ran neither the sync thread, nor the early write lock, nor the background copier.

## Method

Each removal is one commit. Alternating runs on an otherwise idle machine drifted by more than the differences: the same build
gave 59,000 to 82,000 calls/s. So all eight builds ran at the same time on the same 8 cores of a busy machine, three times for 6 s.
The figures are CPU µs per call, and are comparable only within a run.

| Build | `bench dense --instances 2` | `bench latency` | Change from the row above, mean |
|---|---|---|---|
| 96a9daa, before | 72.5; 75.3; 73.1 | 1,753; 1,968; 1,596 | |
| d369dc9, without raw system calls, the sync thread and the held processor | 72.6; 75.7; 73.4 | 2,022; 2,206; 1,711 | 0% and +12% |
| 3c54de8, without the page cache | 72.5; 75.9; 74.5 | 1,967; 2,087; 1,589 | +1% and -5% |
| 8146478, without the early write lock | 73.6; 76.2; 75.3 | 2,072; 2,164; 1,694 | +1% and +5% |
| a5b2f8b, with `fsync` instead of `fdatasync` | 74.4; 74.0; 77.5 | 2,130; 2,225; 1,885 | 0% and +5% |
| 11541ce, without the background copier | 73.1; 74.5; 74.9 | 2,115; 2,275; 1,852 | -2% and 0% |
| 7ed39d9, with other work on the protocol and the codec | 91.7; 91.6; 91.4 | 2,396; 2,495; 1,981 | |
| 659b3f3, with the file layer and checksums | 87.2; 89.4; 87.5 | 2,383; 2,537; 1,969 | -4% and 0% |

## Result

Under load the five removals cost 1% together. With one call at a time they cost 17%, most of it the runtime's monitor thread, which ordinary system
calls wake ([thread wake-ups](thread-wake-ups.md)). That loss remains.

The copier gained no CPU, and the p99 of `dense` was 28, 25 and 30 ms with it, and 28, 25 and 26 ms without. From that I concluded that it could stay removed,
which was wrong: `dense` has no large commits. `BenchmarkPayloads` showed that a short call beside 4 MiB echoes now waited for each of their checkpoints.
So fe1930c brings it back, on the scheduler and thus under the simulator, and only after an unreplicated commit of over 250 pages. Three alternating runs on 8 idle cores, in ms:

| | f4ce0af | fe1930c |
|---|---|---|
| Short call, p50 | 48; 46; 42 | 17; 14; 13 |
| Short call, p99 | 109; 108; 92 | 83; 98; 109 |
| CPU of one echo, whose pages the copier writes singly | 96; 68; 67 | 95; 81; 91 |

A replicated leader still copies on the writer, without a sync; the effect of large commits there is not measured. The idle writer's checkpoint during a pause of Views,
which the old copier also made, is now a wake-up of the writer.

The file layer restores `fdatasync` for the kernel's own WAL, by opening that file itself. It is a VFS that belongs to one connection, so the
only process-wide effect left is an entry in SQLite's list of VFSs. Since the layer can supply a WAL index in memory, the simulator now runs the
production configuration, with Views on their own connections.
