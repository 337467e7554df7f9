# Throughput of saturated instances

## The problem

The target is gRPC's throughput on the same 8 cores: about 150,000 calls a second at 48 µs each. The
baseline had 66,000 to 71,000 at about 100 µs. The floor, which has no database, needs 18 µs, and
earlier measurements put a call's SQLite work alone at 20 to 55 µs. Their sum is a roofline of 38 to
73 µs, so the target leaves at most 10 µs for the protocol, JSON and the public API.

The baseline's profile: SQLite and its I/O 30%, Go's allocator and collector 22% (8 KB allocated per
call), scheduling 14%, JSON 7%, TLS and sockets 6%. `storage-speed.md` covers the first and
`json-codec.md` the fourth.

## What I tried

Commit `ca5095c` has the variants behind the environment variable `X`. Each cell has three runs of 2 s.
The machine drifts by about 10% between runs, so only consistent differences count.

| Variant | Thousand calls/s | CPU µs per call | Kept |
|---|---|---|---|
| None | 75; 88; 77 | 88; 76; 87 | |
| Yield before each step (`y`) | 77; 91; 81 | 82; 71; 82 | Yes |
| Sleep 1 ms before each step (`s`) | 80; 81; 87 | 76; 76; 70 | No: it would slow a lone instance with idle cores |
| Writer locked to its thread (`L`) | 81; 82; 81 | 82; 83; 84 | No: within the noise |
| Checkpoint at 4,000 pages, not 1,000 (`C`) | 95; 82; 84 | 70; 83; 81 | No: p99 rose from 48–54 to 54–64 ms |
| None, `GOMAXPROCS=1` | 23; 20; 35 | 174; 197; 128 | |
| Yield, `GOMAXPROCS=1` | 109; 94; 96 | 56; 64; 63 | Yes |

**The yield** was the surprise. The runtime runs a goroutine that was just woken before all others.
With one processor the writer therefore ran after the first submitter, committed that one input, and
hundreds of runnable goroutines waited: 0.5 syncs per call instead of 0.03. I had seen the poor figure
at `GOMAXPROCS=1` half an hour earlier, in a noisy run, and had not followed it up. The default
benchmark does not show it, yet one-core machines are the user's case.

Smaller changes were below the noise, so only the profiles show them:

| Change | Effect |
|---|---|
| Reuse watchers and signals | 870 fewer bytes allocated per call |
| Register a wait without the writer | No database read for calls that finish first: 1.3% of the CPU |
| Encode calls and statuses in scratch space | 300 fewer bytes |
| Size a frame's message slice once; keep output buffers in a channel | Aimed at 400 bytes; not profiled again |

That reached 80,000 calls a second at 80 µs: half of a tuned gRPC, and level with gRPC under Go's default `GOGC`.
I had assumed that the comparison harness's `GOGC=800` was a detail. It doubles gRPC's throughput.

## Allocation and decoding

These variants ran at the same time on the same 8 cores, with 4 instances each, `GOMAXPROCS=2` and databases in memory.
Each cell is a ratio of CPU per call to the variant before it, in three rounds.

| Change | Ratio | Kept |
|---|---|---|
| Reuse decoded frames, call arguments, `Update` operations and drafts; cache summaries for watchers | 0.97; 1.00; 1.00 | Yes |
| Reuse the structs of finished calls and runs | 0.97; 0.95; 0.96 | Yes |
| A faster JSON decoder (`json-codec.md`) | 0.86; 0.88; 0.88 | Yes |
| No resend timers and an eighth of the clock readings, as a bound | 1.00; 0.98; 0.98 | No |
| No `select` on the context and no check for reentrancy, as a bound | 0.97; 0.98; 0.97 | No |
| `GOGC=800` | 0.89; 0.89; 0.92 | No: that setting, or a heap ballast, belongs to the service |

Allocation fell from 5.5 to about 3.2 KB per call. I expected the first row to gain more than it did: a collection here costs mostly
the scan of 256 cold stacks. Reusing records was the risky one, since queues keep stale pointers by design. Those are now counted, and
1,000 simulator seeds had the same trace hash with and without reuse.

## The disk became the limit

With less CPU per call, throughput stayed near 110,000 whatever I changed. Runs of 3 s on an idle machine at `6831501`,
with `GOMAXPROCS=2`; the two groups ran on different hosts:

| Variant | Thousand calls/s |
|---|---|
| None | 110; 104; 110 |
| The next batch runs during the sync, as a bound that ignores durability | 112; 111; 109 |
| No yield before a step | 99; 106; 107 |
| 10 instances | 105; 120; 103 |
| 12 instances | 108; 105; 104 |
| | |
| None | 105; 115; 112 |
| 24 cores instead of 8 | 128; 119; 120 |
| Databases in memory, as a bound | 151; 173; 178 |
| gRPC | 166; 149; 145 |

I had blamed the idle fifth of the cores on writers that wait for their own sync, which pipelining would cure. They wait in the queue
of the one disk that all eight share: 24,000 write requests and 580 MB a second, 1.6 ms per commit. Only fewer bytes and fewer commits
per call help, so the request is now stored once (`storage-layout.md`). Filling the gaps between checkpointed pages, a WAL of 4 or 12
times the size and pages of 16 KiB cut the requests by 15 to 55%, but changed throughput by less than the noise of about 10%.

More calls in flight give larger commits, and the p99 now has room for them. `dense` keeps its 256 loops and Go's default settings, so
that releases stay comparable. `bench/compare.sh` adds a run that is tuned as the other systems are. `docs/performance.md` has the comparison.

## Third attempt: the disk is half idle

I had called `dense` bound by the disk. Eight writers of 128 KiB in a C program sync 8,800 times and 1,160 MB a second, over twice what
`dense` asks of it. Timestamps in the writers gave a better model. A cycle of 52 calls takes about 4 ms:

| Functions and messages | Commit, without its sync | Sync | Outputs | Checkpoint, yield, idle |
|---|---|---|---|---|
| 1.3 ms | 0.7 ms | 1.1 ms | 0.8 ms | 0.2 ms |

A call needs about five cycles, and the loops are closed, so every part of the cycle counts while the cores stay 15% idle. The profile is flat and
its top lines are cache misses. Two costs belong to the runtime: `GOGC=800` saves 10% of the CPU, and `GOMAXPROCS=2` 12%. With a live heap of 4 MB, an
instance collects 14 times a second, and on shared cores each collection stops it for 2 to 5 ms.

Each variant ran beside its parent on the same 8 cores, with 4 instances each and Go's defaults. Cells are ratios of CPU per call, in three rounds.
The first five rows used the disk, the rest memory.

| Change | Ratio | Kept |
|---|---|---|
| Packs that only append (storage-layout.md) | 1.00; 1.00; 0.98 | Yes, for its bytes |
| Segments of 8,192 writes | 0.98; 0.99; 1.00 | No: `Open` reads two segments |
| A checkpoint at 4,000 pages | 0.98; 0.98; 0.99 | No: p99 rose by 3 to 16% |
| A raw `fdatasync` on the writer | 1.02; 1.03; 1.01 | No |
| A sleep of 0.4 ms after the outputs, for their replies | 0.97; 0.98; 0.98 | No: throughput fell by 10% |
| An array in front of the maps of open calls, runs and watchers | 0.96; 0.98; 0.96 | Yes |
| Times inside the timer heap; varints appended in place | 0.99; 0.98; 1.00 | Yes |
| A pool of decoders that survives a collection | 1.00; 0.99; 0.96 | Yes. An earlier form gave 0.96; 0.95; 0.96 |
| Reused buffers for received frames | 0.96; 0.98; 0.98 | Yes |
| `Wait` reads the call in place instead of copying it three times | 1.02; 0.97; 1.00 | Yes. With `GOGC=800`: 0.98; 0.97; 0.99 |
| Waiters are woken together after the outputs | 0.99; 1.02; 1.02 | No |
| Each woken waiter wakes the next, in chains of 16 | 0.98; 0.97; 0.98 | No |
| The same in one chain | 0.97; 0.97; 0.95 | No |
| No check of the stack for reentrancy, as a bound | 1.00; 0.98; 1.00 | No |
| No yield before a step | 1.04; 1.02; 1.02 | No |

Commit `bff704a` has the last five. A chain wakes fewer threads, but makes each waiter depend on the service's code in the one before it.
The benchmark's waiters do almost nothing, and a real service's do.

Reused frames are the risky change, since a request points into its frame until its cycle ends. A released buffer is therefore zeroed, so that a
forgotten reference fails in every test and not only under load.

## Not done

- **A heap ballast** would give the default most of what `GOGC=800` gives. It would change the collector of the whole service, whose own live heap
  has the same effect. SQLite's page cache cannot move into Go's heap either, since the race detector rejects the library's pointers into it.
- **Reusing the encoded request** would save 400 of about 2,100 allocated bytes per call, but needs a codec that appends.
- **Batch limits** were not varied: a batch holds about 130 of the 512 allowed inputs and jobs.
