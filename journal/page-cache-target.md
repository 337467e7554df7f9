# A page cache that grows with its misses

## Problem

`dense` should make 85,000 to 90,000 calls a second on 8 cores at a p99 of 50 ms, and made 70,000 to 80,000. With one copy it took 79 µs per call where 79e4adc took 67,
in a simultaneous pair. This third attempt follows [dense CPU](dense-cpu.md) and [the short commit path](short-commit-path.md).

The kernel appends pages that only GC reads again. They filled the writer's 16 MiB, so each new page took cold memory, and SQLite scanned 4,000 entries after a rebalance.

## Options

| Option | Result |
|---|---|
| A fixed cache of 512 KiB | 79 and 85 µs against 92 and 92, alternating on a shared machine. It would cost a service's reads |
| `PRAGMA cache_size` between statements | Not built. One long statement would keep the small cache, and the pragma also sizes sorts and decides when a transaction spills |
| Trimming the cache after each commit | Not built. It frees and allocates each page |
| A target below `cache_size` | Built in c302ca3, and removed. It starts at 128 pages, gains 2 per miss outside GC's sweep, and loses 1/512 per commit |

The target is the private field `nMax` of SQLite's cache, whose name the compiler checks. A program's own cache implementation is left alone.
**The cost:** a service's working set is read once more while the cache grows, and up to about four misses per commit remain to sustain it. That follows from the
constants; no read-heavy service was measured. A cache that has grown returns no memory.

Three alternating runs of 6 s on 8 cores of a quiet machine:

| | Copies | Thousand calls/s | CPU, µs per call | p99, ms | Peak RSS, MiB |
|---|---|---|---|---|---|
| 99058db | 3 | 65.0; 71.3; 71.7 | 102; 91; 90 | 60; 54; 50 | 284; 288; 286 |
| With the target | 3 | 67.8; 74.2; 74.9 | 97; 88; 85 | 53; 50; 48 | 245; 249; 228 |
| 99058db | 1 | 97.1; 102.2; 102.6 | 71; 65; 65 | 47; 43; 41 | 76; 76; 77 |
| With the target | 1 | 101.0; 103.7; 113.9 | 65; 64; 57 | 40; 41; 37 | 48; 48; 48 |

That is 4% more calls with three copies. **The goal is still missed**, by 13% of the calls, and the CPU is 1.5 times the roofline of 55 to 60 µs.
With one copy, three simultaneous pairs of 3 s on a shared machine took 79; 74; 76 µs per call, against 71; 66; 68 at 79e4adc.

**It was removed.** The gain lies within the parent's range, the cost to a service's reads was unmeasured, and it wrote a field that SQLite does not document,
after probing the cache's layout behind a fault handler. An update of SQLite could change that field's meaning without a compile error.

## The second version

The same rule now uses only documented interfaces. After each commit, `Maintain` reads SQLite's miss counter, and sets `PRAGMA cache_size` when the target crosses a power of two, from 1 MiB up to `CacheBytes`.
`PRAGMA cache_spill` keeps the size from which a transaction spills. A large commit raises the target to its own size, so that the next one reuses its pages, and a migration gets the whole cache.

| Simultaneous pairs on tmpfs: µs of CPU per call, peak RSS in MiB | Before | After |
|---|---|---|
| `dense --instances 2` | 78, 241; 78, 244 | 75, 221; 77, 215 |
| `capacity --instances 12 --rate-factor 9` | 377, 102; 353, 103 | 377, 92; 359, 93 |

So it is kept for its memory. **The cost:** the first transaction that reads much runs with the small cache, and its sorts spill sooner. In one run, 20,000 updates of random rows in 10 MB took 4.1 µs each; the earlier code was not measured on that.

## What did not help

A busy writer waited until every submitter that it had woken had begun to run, instead of yielding once. I expected their next transactions to join the batch, for
4 cycles per call instead of 4.5. Syncs per call fell from 0.038 to 0.036, but the cores were 81 and 78% busy instead of 83. Two alternating pairs made 72,100 and
69,700 calls a second against 72,200 and 76,900. The fixed cache above was measured on top of this variant.

## The profile

Shares of `perf` samples in %, at 1b4b58a, before this change. Each is one run on a shared machine.

| | Three copies | One copy |
|---|---|---|
| Inputs and functions on the writer, with the service's SQL | 18.4 | 25.4 |
| The benchmark's callers, with `Update` and `WaitAt` | 14.7 | 18.6 |
| `COMMIT`, with the diff, compression, the proposal and the leader's I/O | 12.9 | 9.6 |
| Go's scheduler and monitor thread | 11.4 | 9.5 |
| Receiving frames | 9.3 | 4.9 |
| Applying at followers | 7.5 | |
| Sending calls and results, waking callers | 7.4 | 11.2 |
| Encoding and inserting records, and their GC | 5.7 | 7.6 |
| The log's task and the databases' writeback | 4.6 | |
| Checkpoints | 2.8 | 3.1 |
| Go's collector, in the background | 1.7 | 6.5 |

## What to try next

- **Run the next batch while a commit waits for its majority.** The cores are 16 to 18% idle, and the writer waits for half of each cycle. No other single item is as large as the miss.
- **Pages of the operating system's cache.** Allocating them for buffered writes is 5% of the profile, mostly at followers.
- **Shorter records**, which need a new format. Compression alone takes 2.6%, and Raft's copy of each proposal 0.8%.
- The stack walk that detects `Update` within a transaction takes 1%.
