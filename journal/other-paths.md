# The other paths with three replicas

## Problem

Steps, children, remote requests and large payloads had been timed with one copy only, and a booking of `freight` took 10 ms of CPU.
All figures are from 6 cores of a machine that other work oversubscribed. The last section has the whole table.

## A booking

I expected commits to dominate, since a booking alone needs about 25 by my count from the code. At saturation they are shared. Counters that were compiled in for one run of
12 s each gave, per booking:

| | Commits | Read rounds | Requests and queries to other nodes | Frames |
|---|---|---|---|---|
| `4a897be` | 1.2 | 0.45 | 15.1 | 46 |
| `fe3061e` | 1.2 | 0.42 | 13.0 | 45 |

The profile (`perf record` of all processes, at `6299493`) is flat. The shell client's `curl` and `sh` take 13%. The writers take 18%, of which commits are 10%.
The HTTP server takes 9%, the network's readers 9%, Go's scheduler 9%, served requests 7%, allocation 7%, page faults 6%, `sysmon` 4% and the collector 4%;
these overlap. "Six calls" leaves out the 13 requests, a stream of statuses over HTTP, and 25 restarts of a process. No single change halves it.

## Changes

CPU in µs per operation with 256 clients, in three alternating runs, each change against its parent. The first two were measured together, on separate benchmarks.

| Change | Benchmark | Parent | Change |
|---|---|---|---|
| A remote wait carries its condition, and a commit confirms a status (`068f457`) | `remote_four_reports` | 920, 885, 878 | 469, 526, 526 |
| | `remote_short` | 378, 307, 371 | 280, 303, 285 |
| | `watch_four_reports` | 420, 395, 478 | 369, 404, 311 |
| `Do` starts, and a child's result is read, without a pass of the writer (`7069c46`) | `four_steps` | 542, 564, 783 | 741, 434, 385 |
| | `four_children_in_order` | 1,050, 1,003, 1,345 | 1,121, 949, 856 |
| Concurrent senders share a write (`6b52e4c`) | `query` | 109, 116, 96 | 97, 88, 85 |
| | `remote_short` | 203, 225, 239 | 197, 180, 203 |
| Pooled buffers for large changes (`fe3061e`) | 4 MiB echo alone, in ms | 316, 322, 312 | 300, 272, 310 |

**A commit replaces a read round** only if it was proposed after the wait began. One that was already under way can have reached its majority, and been
followed by another leader's, before the wait. `TestEarlierCommitDoesNotConfirmStatus` fails without that condition.

**Senders share a write when one meets the connection's mutex locked.** That needs no timer and no hint in `Conn`, and a lone sender still writes at once. The
requests had to leave the node's mutex for it, which had serialized their system calls. The first version would have lost a queued frame at `Close`, such as the
last one of a handover.

## Not done

- `ReportProgress` costs a commit on each side. Merging it into the next step's commit would save 3 commits of a booking, but it is documented to commit, and to
  report a fenced attempt. Delaying its status would hide short stages from the caller.
- A finished child is read from its table for the wait and again, to be rewritten, when its parent ends: about 10% of `four_children_in_order`.
- A query spends 13% on `BEGIN` and `COMMIT`.

## Second pass

At `ef0ba57` on 12 cores, a booking took 16.6 ms of CPU and 5.9 syncs of all nodes together. I again expected commits per step and child to matter, and again they were shared.

| Part of `perf record`, without the 7% of the shell client | Share |
|---|---|
| The writers; of that, commits with their replication | 21%; 10% |
| Go's scheduler and `sysmon` | 19% |
| The network's readers | 11% |
| The example's HTTP server | 10% |
| Queries | 6% |
| Allocation, and growth of stacks | 5%, 2.5% |
| The customers' HTTP clients | 6% |

| Change, against its parent on 4 shared cores | Before | After |
|---|---|---|
| A remote `SubmitAndWait` is one request (`952c1e0`): CPU µs with 256 clients | 190, 175, 198 | 161, 151, 141 |
| A query grows its stack before it enters SQLite (`32b983c`): share of the growth in the profile | 10.3% | 4.9% |

**The single request waits for at most 250 ms,** and then answers with the id alone. A repeated submission finds its call only while the idempotency key is retained, so a request that waited
for a day could have made a second call after a failover. The flag follows the fields that an earlier node reads, and that node answers with the id at once.

Tried and removed: not rewriting a run's row for its second and later steps. The rewrite is 7.6% of `four_steps`, but three pairs showed no gain above their noise (295, 246, 189 µs against
253, 219, 243), and it would have left the end of a wait unwritten for longer.

A step costs about 35 µs, a child 130 µs and an idempotency key 20 µs, beside a short call's 70 to 80. None of their profiles has an avoidable part above 8%. What is left for a booking:

- `WatchStatus` sends one request per revision, about five of a booking's twelve. A stream would save about 5% of its frames.
- A submission over HTTP with `wait` makes five requests and two read rounds, where `SubmitAndWait` makes one.

## Third pass: large bodies over HTTP

At 4b627be5 on four shared cores, the widest gap between two interfaces was a query of 1 MiB: 4.8 ms in Go and 27.7 ms over HTTP. An echo of 64 KiB took 4.1 ms of CPU and one of 4 MiB 206 ms,
which is 2 to 2.6 times the roofline of [large-payloads.md](large-payloads.md). A body was scanned six times, four of them by the state machine of `encoding/json`: to measure it, to validate it, and twice in the `Decoder`.

The one-pass decoder of Go's payloads accepted only what `json.Marshal` writes, without escapes or floats. It now takes whitespace, any order of members, escapes and floats that are not rounded, and HTTP
tries it first. Counting commas and brackets replaces the measuring scan where that bounds the value at twice the text. Anything else takes the old path, so every error message is unchanged.

| `BenchmarkDecodeBody`, 1 MiB, ms; two alternating runs of the old code, one of the new | Before | After |
|---|---|---|
| Letters | 17.7; 18.1 | 1.0 |
| Prose with escapes | 19.4; 17.1 | 6.4 |
| Objects with reordered members | 42; 37 | 15.7 |
| Floats | 82; 70 | 34 |

My first version sped up only the letters, and not even those much: the request's type had one float field, which sent the whole type to `encoding/json`. Maps, `any`, arrays and embedded structs still do.

## Fourth pass: a survey of shapes

One program timed about 70 operations through Go, HTTP and the CLI, with three replicas in one process on five shared cores. Each had a small and a large input, and where possible a reference that does the same work.
None was superlinear. Steps, sleeps and signals take one commit each, a row of a scan 1.6 µs, a listed call 29 µs, and `sql --csv` 2.5 µs per row. The CLI starts in 11 ms, and `status` takes 18.

| Gap, worst first | Before | After | Change |
|---|---|---|---|
| 10,000 children, against 39 µs per call of one `Update`; µs each | 1,571 | 62 | [`CallChildren`](child-batches.md) |
| `cancel` with 1,000 ids, against 94 µs per call with a filter; µs each | 2,542; 2,066 | 605 | 16 lookups at once. The runs before also competed with the start of 20,000 calls, which overstates the gain |
| An echo of 900 KB over HTTP, whose type has a map and an embedded struct; ms | 186; 193; 152 | 131; 125; 140 | The one-pass decoder takes string-keyed maps and embedded structs |
| The same in Go, against 63 ms without those two fields | 115; 100; 97 | 101; 87; 102 | The same. It is within the noise |
| A query's response of 900 KB over HTTP; ms | 40; 33; 34 | 25; 23; 34 | It is not compacted a second time |

**Tried and removed:** a submission over HTTP first waited for the response, and only then read the status, which saves two requests and two read rounds. With 200 clients that took 248; 231; 235 µs of CPU
against 257; 265; 267 at the owner, but 339; 364; 311 against 305; 353; 326 at another node, and a lone request was no faster. It takes 3.4 ms where `SubmitAndWait` takes 1.9, since its `revision` needs the caller's final commit.

**What remains.** A `map[string]any` of 900 KB takes 163 ms, as it still goes through `encoding/json` twice. Echoes of 64 KiB and 4 MiB take 3.7 and 180 ms of CPU, the latter 1.8 times its roofline. In their profiles, copies are
17 to 21% but none exceeds 2.5, page faults 6 to 8%, and AES 7 to 10%. The booking was not profiled again.

## The figures of each path, with their commands

```sh
go test ./internal/testing/bench/paths -bench 'Operations|Lookups|Payloads|LargeDatabase'    # -replicas 1 for one copy
```

Caller and callee each have one instance on three nodes of `OpenNode`. All six share one process, with mutual TLS and an integer as the payload. Busy means 256
closed loops, or 16 for the echoes. Ranges cover three runs of `fe3061e`, on 6 cores of an AMD EPYC virtual machine whose
cores and disk other work oversubscribed up to twice. A log entry is one commit, or 64 KiB of a large one.

| Operation | Log entries, alone | Alone: p50, ms | Busy: CPU µs | Busy: p99, ms |
|---|---|---|---|---|
| Short call | 3 | 4.1–6.5 | 97–128 | 47–244 |
| With a deadline, routing key, label or idempotency key | 3 | 2.5–5.6 | 59–116 | 18–137 |
| With one of 100 ordering keys | 3 | 3.7–8.7 | 109–176 | 44–65 |
| Long handler | 4 | 4.1–6.7 | 120–146 | 47–55 |
| With four `Do` steps | 8 | 10–15 | 266–382 | 72–99 |
| With four parallel children | 15 | 15–18 | 678–816 | 186–278 |
| Long call, cancel and `WaitCancel` | 5 | 4.2–7.6 | 109–156 | 28–42 |
| `WatchStatus` over four progress reports | 12 | 8.4–16 | 212–347 | 52–93 |
| `SubmitAndWait` at a node that does not run the instance | 3 | 3.1–8.8 | 166–210 | 46–64 |
| Timer, set and fired | 2 | 1.7–7.4 | 57–78 | 17–37 |
| Query | 0 | 0.12–0.22 | 65–95 | 18–26 |
| `GetStatus` among 200,000 finished calls (one run) | 0 | 0.014 | 31 | 4.7 |
| Update of a random row in 1 MB (one run) | 3 | 2.9 | 93 | 13 |
| The same in 1 GB, 60 times the cache | 3 | 3.5 | 151 | 36 |
| Echo of 64 KiB, JSON | 6 | 11–16 | 5,520–6,470 | 89–108 |
| Echo of 4 MiB, JSON; CPU alone | 195 | 197–250 | 317,000–366,000 |  |

With the machine mostly idle, the p50 alone was 2.9–3.4 ms for the short call. In a later survey, the echoes took 3.7 and 180 ms of CPU.

The following had 32 cores that were oversubscribed two to four times.

| Path | Result |
|---|---|
| 100,000 runs that wait for a signal (`BenchmarkWaitingRuns`, three runs) | They start in 8.8 to 12.3 s and take 31 to 33 MiB of heap. A restart takes 10 to 19 ms, and signalling all 18 to 25 s |
| A search by label among 1,000 and 5 million calls, mean of five | 6 and 50 ms in Go, 21 and 85 ms with the CLI. A filter without an index takes 2.9 s among 5 million |
| Re-drive of 1 and 10,000 calls, until they are done | 50 ms and 8.3 s |
| A day of idempotency keys at 56 calls/s, with requests of 256 bytes (`go test ./internal/integration -run '^$' -bench KeyStorage -benchtime 1x`, one run of about 20 minutes) | 178 bytes per call and copy at the caller beyond the response, and 6 at the callee |
| 10,000 inserts in one `Update` (`go test -C sqllibraries -bench Insert`, three runs) | 21 to 25 ms on `Tx`, 39 to 44 ms on `Tx.DB`, and 652 to 677 ms with GORM's `Create` |
| `status`, `calls show` and `calls list` on 300 instances (`go test ./cmd/callkernel -bench FleetOf300`, three runs) | 318 to 590, 452 to 536, and 325 to 485 ms |

### Queries and HTTP

Medians of three runs at an earlier commit, on 32 cores that were oversubscribed about twice. A difference below a factor of two shows nothing.
Callers and callees share one process and use loopback without TLS.

| `cd bench && go test -bench BenchmarkQuery` | Plain gRPC | Query, one copy | Query, three copies |
|---|---|---|---|
| 256 B, one at a time | 158 µs | 108 µs | 238 µs |
| 1 MiB, one at a time | 3.9 ms | 6.2 ms | 6.9 ms |
| 256 B, concurrent, time per request | 55 µs | 53 µs | 55 µs |

A query of a replicated instance costs one more round trip, to confirm its leader. Concurrent queries share it.

| `go test ./callkernelhttp -bench BenchmarkInterfaces`, three nodes | In Go | Through HTTP |
|---|---|---|
| Submit and wait, 256 B | 8.2 ms | 7.7 ms |
| Submit and wait, 1 MiB | 46 ms | 63 ms |
| Query, 256 B | 0.28 ms | 0.63 ms |
| Query, 1 MiB | 22 ms | 35 ms |
