# The cost of a call on shared cores

## The profile

`capacity` on four cores at 3,000 calls a second each, with early results and commits 17 ms apart, took 300 µs per call where `dense` takes 85. The code is the same. But a process
runs for about 170 µs per wake-up, on whichever core is free, with cold caches. A call had 0.115 commits, 1.2 sends, 5.2 context switches, 27 system calls and 13 KB of allocations.

| Share of the CPU | % |
|---|---|
| Go's scheduler and monitor thread | 22 |
| The batch: the application's SQL 4, JSON 3, protocol and engine 6 | 13 |
| The kernel's records, SQLite's commit, the diff and the WAL | 10 |
| Raft and replication | 7 |
| The log's writes | 8 |
| Sending; receiving | 8; 6 |
| The application's goroutines, their stack growth, and the load generator | 12 |
| Followers' applies and writeback | 4 |

About half of the context switches follow the load generator's timer, which no library can change: the runtime wakes a second thread for each expiry, and its monitor thread too.

## Kept

| Change | Its share before |
|---|---|
| The canonical JSON decoder proves the kinds of its values, instead of a second pass with a map | 0.5% of `capacity`, 0.9% of `dense` |
| A result that was returned early is not copied into the cache of finished calls | 0.3%, and 500 bytes |
| With more than 8 waiters, a process's signals use channels for a second. The runtime woke a thread for each eventfd | Without any eventfd: 378 against 383 µs, and a mean commit of 2.7 against 3.4 ms |
| `Update` checks its stack once instead of twice | 0.2% |
| A held input sets the alarm, and the writer's alarms start no goroutine | One hand-off per commit; not measured alone |

The first four together, in three simultaneous pairs of `dense --instances 2` on tmpfs: 70, 85 and 79 µs became 68, 81 and 80.

## Reading calls only when the process is awake anyway

Frames of calls and statuses cause a third of the wake-ups. I moved their sockets from the runtime's poller to an epoll instance that was polled at each `Update`, at the start of each batch, and by a timer.
**I had expected 12%.** At 1,500 calls a second per core and commits 30 ms apart, as the median of three rounds:

| Sockets are polled | CPU µs per call | With `GOMAXPROCS=1` | p99, ms |
|---|---|---|---|
| By the runtime | 467 | 417 | 63 |
| At each `Update` and batch | 482 | 381 | 72 |
| At each batch | 450 | 343 | 91 |

With several processors, each reader that the poll resumes wakes a thread, which costs what the saved wake-up did. At 2,500 calls a second and 16 ms, the p99 was 59 to 63 ms against 70, within the noise. Rejected.
Commit 2d13c3d1 has the prototype as a patch, since it no longer applied. [Reading on the writer itself](scheduler-overhead.md#attempts) gained more, but not enough.

## Postponing the writer's alarm

The writer's alarm is never postponed, and the timer of early results fires every 50 ms while calls are open. I moved both back at each commit. At 150 calls a second per core, steps per call fell
from 2.86 to 2.56 and context switches from 38.1 to 37.4, as medians of seven alternating rounds. At 2,500 the CPU was 382 against 383 µs. It would also clear old marks up to 250 ms later. Not kept.

## Not built

- **Smaller frames on the path of `Wait`.** A new goroutine of the benchmark needs 4.5 KB, of which 1.7 are the benchmark's own, and so grows its stack once: 2.4%. A service's goroutines are deeper anyway.
- **Coalescing the library's timers.** They already share one timerfd. Setting it is 0.3% of `capacity`, and the periodic ticks 1.8%. The timer slack below bounds the gain at 2%.
- **A second JSON encoder** for plain types would save at most 1%.

## Host settings

3,000 calls a second per core on tmpfs, medians of five rounds on a shared machine. Huge pages were requested for the heap with `madvise`, in a run of their own.

| Setting | CPU µs per call | Commits per call | p99, ms |
|---|---|---|---|
| Default | 321 | 0.113 | 59 |
| `GOMAXPROCS=2` | 315 | 0.109 | 63 |
| `GOMAXPROCS=1` | 299 | 0.119 | 52 |
| + each process pinned to a core | 293 | 0.132 | 52 |
| A timer slack of 1 ms | 314 | 0.112 | 58 |
| Huge pages | 311 | 0.122 | 52 |
| `GOMAXPROCS=1`, the slack and huge pages | 289 | 0.161 | 42 |
| The same at 4,500 calls a second | 205 | 0.084 | 58 |

That is far less than the factor of two that an earlier prototype had shown with its idle cores kept spinning. The manifests set `GOMAXPROCS`, the only one that a pod can.

## Together

With [waits from memory](waits-from-memory.md), [the file checks](file-checks.md), [pacing](commit-pacing.md), early results and the writeback in slices, before any change to the log. Each cell has three alternating runs.

| | b445def9 | After | Machine |
|---|---|---|---|
| `capacity`, calls a second per core | 509; 656; 502 | 1,843; 1,486; 1,189 | Four cores of a quiet one, while the scenarios below ran on 24 others, on tmpfs |
| Its p99 at 336 a second per core, ms | 63; 41; 64 | 22; 23; 25 | |
| `backlog`: seconds to drain | 17.9; 16.1; 17.8 | 16.5; 16.5; 16.4 | |
| `failover`, 30 s: p99 of all calls, ms | 152; 141; 112 | 116; 86; 104 | |
| `cancel-race`, 25 s: p99 of all calls, ms | 71; 57; 53 | 71; 73; 72 | |
| `retention`, 20 s: calls a second | 19,960; 19,966; 19,448 | 19,969; 19,935; 19,925 | |
| `sparse --instances 15`, CPU µs per call | 2,996; 2,965; 2,917 | 2,371; 2,040; 1,720 | Four cores of a shared one |
| `latency`, p50 in ms | 1.97; 1.70; 2.02 | 1.10; 1.28; 1.33 | |
| `dense`, thousand calls a second | 36.9; 34.4; 37.5 | 38.1; 39.0; 49.9 | |

The first six rows preceded the bound of 17 ms.

**Alone on the quiet machine, `capacity` misses the factor of 3:** 1,100; 1,294; 1,130 at b445def9, against 2,726; 3,033; 2,162 at 10bce9ec, with 0 violations. The largest process grew from 108–121 to 134–142 MiB,
at 2.4 times the rate. The CPU per call at a fixed rate is unchanged, since pacing spends a saving on a shorter wait.

**`cancel-race` has a worse tail.** With `--rate-factor 0.5 --duration 25s` on four cores and tmpfs, the p99 of its overhead is 62; 52; 71; 87 ms against 25; 19; 21; 23, for seeds 1 to 4.
In one further run each, it was 35 before this work, 41 directly after the pacing, and 58 at 10bce9ec. There it was 60 without pacing and 78 without early results.
So the cause is probably a later change, and is not found.

## Fixed rates and memory at f13a002a

The figures are of **`f13a002a`**, in three runs that alternated with the release `b445def9`, which was given today's capacity search and floor.
They had an AMD EPYC virtual machine with 32 cores, a virtual disk and Go 1.26.8 to themselves. `taskset` selected the cores. Every run had 0 violations and 0 unfinished calls.

| `capacity --skip-floor`, 4 cores | **`f13a002a`** | `b445def9` |
|---|---|---|
| Calls/s per core | **2,778; 3,022; 2,777** | 1,014; 837; 1,450 |
| At 336 calls/s per core: p99, ms | 20; 14; 17 | 43; 30; 36 |
| CPU µs per call | 1,888; 1,686; 1,916 | 1,882; 1,897; 1,884 |
| At 1,008: p99, ms | 28; 28; 33 | 48; 40; 57 |
| CPU µs per call | 876; 853; 846 | 896; 887; 882 |
| At 3,024: p99, ms | 58; 44; 61 | 113; 86; 99 |
| CPU µs per call | 314; 308; 310 | 313; 303; 300 |
| Peak RSS, MiB | 93; 118; 115 | 110; 105; 115 |

The gain is a lower p99 at about the same CPU time per call. The p99 rises slowly near 50 ms, so the result varies widely: [another machine](archive.md) had 1,762 to 2,259.
In earlier runs, the floor made 12,264; 10,035; 11,116 calls/s per core.

| 32 cores | CPU µs per call | p50, ms | p99, ms | Peak RSS, MiB |
|---|---|---|---|---|
| **`sparse --duration 6s`** | **2,406; 2,457; 2,400** | 4.4; 4.4; 4.4 | 9.0; 8.6; 9.7 | 67; 70; 68 |
| Its floor | 1,099; 1,167; 1,089 | 2.5; 2.6; 2.3 | 5.0; 5.0; 4.2 | |
| `b445def9` | 3,459; 3,482; 3,477 | 10; 11; 11 | 20; 23; 22 | 68; 70; 70 |
| `867e59a`, with one copy; earlier runs | 2,551; 2,594; 2,429 | 4.3; 4.6; 4.2 | 10; 10; 9 | |
| **`latency --duration 4s`** | 1,366; 1,537; 1,413 | **1.31; 1.47; 1.34** | 2.5; 2.9; 2.6 | 60; 60; 61 |
| Its floor | 623; 669; 614 | 0.80; 0.90; 0.79 | 1.3; 1.4; 1.3 | |
| `b445def9` | 2,274; 2,507; 2,373 | 2.11; 2.30; 2.18 | 3.4; 3.8; 3.5 | 58; 59; 57 |

Unlike `b445def9`, a result now returns before the caller's final commit. Until that commit, the p50 is 1.92; 2.18; 1.95 ms in `latency`, and the p99 is
58; 61; 59 ms in `capacity`, 74; 76; 67 ms in `dense` and 56 ms in each run of `sparse`.

The peak RSS of `dense` was 200; 210; 253 MiB, against 255; 293; 259 at `b445def9`. [Raw I/O](raw-io.md) and [`dense`](dense-cpu.md) have further profiles.

## Two series at 1bf2d1c2

The first series ran 1bf2d1c2 without c3c14e54 and 8826c0d7, whose freeze probe adds two system calls per replicated commit. Benchmarks ran one at a time, alternating with b445def9, on a machine of the same kind.
Its virtual CPUs waited for the host's for 215; 0.8; 78 s in the runs of b445def9, and 2.6; 0.7; 24 s in the others, so only the second pair is undisturbed. No run had a violation or an unfinished call.

| `capacity --skip-floor`, 4 cores | First series | With `--archive` | b445def9 |
|---|---|---|---|
| Calls/s per core | 1,839; 2,248; 1,162 | 1,924; 2,648; 931 | 342; 1,243; 1,214 |
| At 336 calls/s per core: p99, ms | 24; 16; 30 | 20; 20; 41 | 51; 33; 43 |
| CPU µs per call | 2,089; 1,843; 2,204 | 2,113; 2,064; 2,201 | 1,898; 1,908; 1,763 |
| At 1,008: p99, ms | 37; 29; 44 | 40; 40; 63 | 73; 46; 52 |
| CPU µs per call | 871; 843; 882 | 864; 892; 903 | 854; 881; 897 |
| At 3,024: p99, ms | 81; 44; 110 | 95; 70; 219 | 270; 88; 94 |
| CPU µs per call | 320; 304; 319 | 307; 313; 312 | 323; 301; 303 |
| Peak RSS, MiB | 93; 104; 103 | 100; 108; 97 | 99; 123; 110 |

The search neither shows nor refutes an archive cost of 10%. The CPU time per call changed by −4 to +12%, and the p99 was higher in eight of nine comparisons.

The second series ran 1bf2d1c2 itself on another such machine, with waits of at most 2.2 s, and omitted `capacity`.

| | First series | b445def9 | Second series | b445def9 |
|---|---|---|---|---|
| `dense`: thousand calls/s | 81; 78; 64 | 42; 68; 42 | 70; 79; 74 | |
| Times gRPC's rate with `GOGC=100` | 1.09; 1.04; 1.04 | | 0.82; 0.88; 0.92 | |
| p99, ms | 53; 56; 62 | 90; 52; 95 | 64; 55; 54 | |
| Peak RSS, MiB | 210; 184; 187 | 249; 264; 231 | 195; 203; 184 | |
| `sparse`: CPU µs per call | 2,364; 2,409; 2,666 | 3,481; 3,481; 3,560 | 2,585; 2,655; 2,418 | 3,546; 3,475; 3,355 |
| Peak RSS, MiB | 69; 67; 67 | 75; 73; 75 | 65; 68; 65 | 73; 69; 67 |
| `latency`: p50, ms | 1.38; 1.39; 1.47 | 2.56; 2.11; 3.01 | 1.33; 1.39; 1.34 | 2.18; 2.24; 2.11 |
| Peak RSS, MiB | 54; 56; 55 | 56; 57; 56 | 56; 54; 56 | 56; 58; 58 |

Most of the lower ratio to gRPC is gRPC's own rate: 74; 75; 61 thousand calls/s on the first machine, and 85; 89; 80 on the second. The two commits never alternated, so the probe's cost is unknown.

## `capacity` at 9c749966

Three alternating pairs with `--skip-floor` on 4 cores. In the second, the virtual CPUs waited for their host, 38 s in the run of b445def9 and 7 s in the other.

| | 9c749966 | b445def9 |
|---|---|---|
| Calls/s per core | 2,288; 886; 1,851 | 1,088; 253; 623 |
| p99 at 336 calls/s per core, ms | 14; 37; 16 | 48; 108; 45 |
| At 1,008 | 30; 58; 38 | 50; 104; 52 |
| At 3,024 | 55; 207; 72 | 133; 279; 176 |
| CPU µs per call at 3,024 | 309; 310; 321 | 314; 313; 317 |
| Peak RSS, MiB | 104; 85; 86 | 108; 107; 98 |
