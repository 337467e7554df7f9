# The tails of `crash-loop`, `operator` and `failover`

## `crash-loop`: a failover of 12 s

The slowest one of a run at ef0ba57 took 12.4 s. It was time without a majority:

| Second | Event |
|---|---|
| 114.78 | `payments-2` is killed. `payments-3` runs `payments.0` from 114.92 |
| 117.58 | `payments-3` is killed, which leaves one node of three |
| 119.83, 120.62 | `payments-1` is killed, and `payments-3` returns alone |
| 127.72, 127.97 | `payments-2` returns, and `payments-3` is killed again |
| 128.43 | `payments-1` returns. It runs the instance from 128.62, and serves the last waiting call at 129.9 |

`failover_max_seconds` keeps that time, since callers wait for it. `failover_with_majority_max_seconds` counts each wait only until the majority is lost. Leaving out every
fault that is followed by such a loss would have been simpler, but would hide a stall that lasts until the next kill. That run has 0.54 s. A run at 1cd5a50 has 0.30 s,
beside 11.7 s, and a `stalled_share` of 0.004.

## `operator`: a `stalled_share` of 0.06 and a p99 of 9 s

| Figure | Cause |
|---|---|
| `stalled_share` | The canary. It migrates two instances and is rolled back, so no node may run them until the operator deploys it again 8 s later. Without that fault, the share is 0.001 |
| `all_p99_ms` | The scenario stops six of the nine `labels` nodes for 15 s, which leaves instances without a majority. It is 8.8 s without the canary too, and the open calls pile up only in that period |

A node could put off a migration until a majority of the instance's voters has its `SchemaVersion`. Then every running majority would contain a node that may run the instance, and the
rollback of one canary would stop nothing. But a canary would then run no instance and so test nothing, and a program that waits for its first upgraded node to migrate would hang. I did not build it.

## `failover`: a higher p99 than at b70e4a4

There were two causes.

- **False moves.** A killed peer counted as behind a broken link, 12 times in 13 kills, and the node handed all its instances over. 91757e5 ended that: 61 moves became 21.
- **AIO.** Linux destroys a process's AIO contexts before it closes its sockets, and waits for RCU grace periods to do so. A killed node's exit took 60 to 96 ms, and the
  election only 5 to 25 ms more. I found nothing that a process can do to reorder those steps.

The first 23 s of the scenario, three times each on 16 quiet cores, with the false moves fixed:

| Build | `all_p99_ms` | `cpu_us_per_call` |
|---|---|---|
| b70e4a4, six runs | 38; 39; 46; 49; 55; 62 | 3,867 to 4,109 |
| AIO | 69; 68; 68 | 2,988 to 3,331 |
| `pwrite` and `fdatasync` | 46; 41; 37 | 3,648 to 3,881 |

So the whole remainder is AIO's. The log now prefers [io_uring](io-uring.md), which has no such delay.

My first comparison used `--duration`, and gave p99s of seconds. That flag scales the faults' `at` but not their `every`, so the two series of kills in one service overlapped.
