# Pacing a backlog with three copies

This replaces the pacer of [flow-control.md](flow-control.md) and the path signal of [overload.md](overload.md).

## Problem

On 8 cores, `backlog` drained in 36 s at a fresh p99 of 573 ms. The pacer sat at its floor of 1,500 calls a second per callee for the whole drain,
so a constant set the rate. That was too high for saturated callers, and too low for idle cores: on 32 cores the drain took 27 s, against 7 s without fresh calls.

Unless a row says otherwise, figures are single runs. "8 cores" are shared with other work, with the data on tmpfs, and vary by a factor of 1.5. "32 cores" are a quiet machine with one disk.
The short variant queues the same calls in 16 s.

## Where fresh calls wait

I expected a long queue at the callers. Percentiles for each 2 s showed something else. From the tenth second on, the p99 was 100 to 165 ms. The slowest 2% were all in seconds 2 to 6,
when 1,500 TLS handshakes and first commits saturate the cores. A callee's commit then took 65 to 80 ms. With no turn at all for the first 7 s, the median of seconds 2 and 3 fell from 292 to 118 ms.
So the drain has to yield to that burst, and the burst must not become its baseline.

Later, half of a fresh call's latency is the [batch delay](batch-delay.md), three times 10 to 25 ms. On 32 cores the limit is the disk, at about 50,000 calls a second.

## The target

A window of turns that follows their turnaround, and can fall below one turn, has no constant rate. But no single delay target suits both machines:

| Target beyond twice the shortest turn | 32 cores, short: drain, s; fresh p99, ms | 8 cores |
|---|---|---|
| 5 ms | 12.9; 58 | |
| 12 ms | 12.5; 147 | |
| 20 or 25 ms | 12.1; 178 | 37.6; 197 |
| 40 ms | | 21.9; 231 |

A queue buys nothing on a saturated disk. On saturated cores it buys larger batches. So the target starts low, and rises when the drain falls behind a plan of 20 s.

## What each part gains

| Switched off | Shape | With: drain, s; p99, ms | Without | |
|---|---|---|---|---|
| The whole pacer | Short, 8 cores | 23.2, 19.0; 209, 147 | 15.3; 5,243 | Kept |
| Urgency behind the plan | The same | The same | 28.9; 125 | Kept |
| The limit while callers connect | The same, alternating | 18.9, 22.5; 158, 195 | 17.6, 23.5; 283, 303 | Kept |
| No jitter allowance ahead of the plan | `backlog`, 32 cores | 19.7, 20.4, 25.5; 38, 29, 242, on another machine | 12.6, 12.9, 13.4; 38, 39, 68 | Kept, but these runs show no gain. It needs an alternating comparison |
| The higher target for few callees | 3 callees, 32 cores | 10.1, 11.0, 11.8; 102, 174, 168, on another machine | 15.7; 23 | Kept |
| The callee's commit in the baseline, with the next row | A sync of 40 ms at the callees, 8 cores | 24.9; 647 | Over 48; 283 | Kept |
| Full turns while the pacer limits | That sync; short | 31.9; 23.2, 19.0 | 36.1; 17.3 | Kept for slow commits, but within the noise |
| The caller's binding budget | 3 callers and 15 callees, unpaced, 4 cores; p99 of calls to another service | 340, 446, 459 | 2,621, 3,998, 4,096 | Kept |
| A quarter of that budget while frames wait | The same | The same | 311, 406, 451 | Deleted |
| No binding while hooks queue | The same | The same | 287, 344, 422 | Kept: it bounds memory under slow hooks, which this shape lacks |
| The congestion window's path signal | Not measured alone | | | Deleted: the pacer reads the same turnaround |
| A periodic turn without a queue, as in BBR | The model of `pacer_test.go` | No test differed | | Deleted |

## What failed

- **A baseline that follows the last 2 s.** Under saturation it rose from 2 to 16 ms, and the target with it. It is now the minimum of the drain.
- **A new baseline after 2 s at the lowest limit.** In the model, a callee that yielded to the others took their queue as its baseline, and then displaced them. The wait grew from 45 to 194 ms
  in 3 s, without a bound. A delay must now exceed the highest target by half, and the new target is only that delay plus the allowed queue.
- **Urgency that falls again.** The lag and the limit are two integrators. The limit swung between 1/8 and 5 turns every 6 s.
- **Counting small turns by their calls.** During the handshakes, 15 turns of one call were open per callee, each with three commits.
- **The work of the callee's latest batch as the sign of a busy callee.** Below one turn, that batch has only fresh calls, so 3 callees stayed at 20 s against 6.5 s. The directory's count replaced it.

## Limits

- With a sync of 40 ms, a commit takes 90 ms: each log is always in a sync for another group when an entry arrives. Fresh calls then have a p99 of 600 ms even in the tail of the drain, and of 245 ms if only the callees are slow.
  No pacing reaches 250 ms there. I did not try to align the logs' syncs.
- The first result of the last connection comes after 9 to 14 s on 8 cores, against 8 to 10 s before.
- A single service of 1,000 nodes with replicas did not start within 60 s on 32 cores, so `backlog-1000-callers` has 20 services.
- The baseline is per method, so distant callers among near ones still look like a queue.
- The callee paces only while it gets fresh calls itself. Calls to other services have just the binding budget.

## A late drain on saturated hosts

On 100 one-core hosts, a turnaround took about 240 ms, most of it the holds of two commit pacers. The pacer took that for its own queue, and stayed at half a turn: two callers a second.
At full urgency its floor is now what gives each caller a turn in 8 s, between half a turn and two. Without that bound, 1,000 callers would end all pacing.
In the model, 24 of 100 callers had no turn after 20 s before, and none after. It has not been measured on real hosts.

It explains little of that run's tail. Of 176 sampled new calls to the returning service that took over 2 s, 148 were among the first of their caller and callee. An instance ended its first run
10 to 26 s after the outage, although it had a leader after 4 to 10 s, and most drained their backlog within 6 s after that.

## Figures with three replicas

```sh
go run ./cmd/testbed run backlog    # or scenarios/overload/backlog-NAME.yaml
```

A service returns to about 540,000 calls, with three replicas. Each cell has seeds 1 to 3, or seed 1, at `29d4966` on a virtual machine with 32 cores and one disk.
Every run had 0 violations and 0 unfinished calls.

| Shape | Drain, s | Fresh p99, ms | Its target |
|---|---|---|---|
| 100 callers and 15 callees | 19.7; 20.4; 25.5 | 38; 29; **242** | 50 |
| `1000-callers`, at `6754787` | 39.0 | **713** | 250 |

The next runs alternated with `b445def9`. They had tmpfs, and shared 32 cores: 8 for `backlog` and 4 for each other one. A dash is a run that had not ended after 110 s. None had a violation.

| Drain, s, and fresh p99, ms, whose target is 250 | `f8d9fa9e` | `b445def9` |
|---|---|---|
| `backlog --duration 60s` | 22.4; 19.5; 17.3, and 231; 156; 107 | 24.5; 27.0; 20.0, and 211; 244; 324 |
| `12-callers` | 35.1; 24.7; 21.6, and 244; 199; 217 | 36.1; 37.5; 34.5, and 332; 324; 213 |
| `3-callees` | -; 52.2; 46.8, and **252**; 231 | -; -; 50.6, and 236 |
| `slow-sync`, with a sync of 40 ms | 58.5; 51.8; 47.9, and **1,131; 967; 786** | -; -; 48.1, and 926 |
| `retention --duration 55s --rate-factor 0.6`: only the p99 of its calls | 299; 31; 21 | 56; 991; 188 |
