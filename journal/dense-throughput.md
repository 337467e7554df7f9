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

## Not done

- **Reusing the structs of finished calls and runs** would save 1.5 KB per call, an estimated 4% of the
  CPU. Queues hold stale pointers to them by design, and a mistake there would be a wrong result.
- **A heap ballast** would gain what `GOGC=800` does, 14 to 24%, but only in a process whose own heap is
  as small as the benchmark's. That setting belongs to the service.
- **Routing subset size and ack delay** were not varied. The benchmarks route by key, and `latency`
  shows 3.05 syncs per call, so acks and GC together cost under 2% of the commits.
- **Batch limits** were not varied: a batch holds about 130 of the 512 allowed inputs and jobs.

## Outcome

80,000 calls a second at 80 µs: half of a tuned gRPC, and level with gRPC under Go's default `GOGC`.
I had assumed that the comparison harness's `GOGC=800` was a detail. It doubles gRPC's throughput.
