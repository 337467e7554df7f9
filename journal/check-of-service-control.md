# Check of pauses, rate limits, callbacks, PostgreSQL, OpenAPI, purges and child batches

A model tester that wrote none of these used each from the manual and `go doc`, and read the implementation only after a finding. No run lost data or repeated an effect.

## Method

Two services, of 4 and 6 instances, ran on three processes each with three replicas, without TLS and with their data in `/dev/shm`, on three shared cores. Half of the calls had one routing key.
Every few seconds, a node of each service was killed, stopped for 1.5 to 4.5 s or shut down, or all three were killed. A PostgreSQL server was killed or stopped too.
The checker compared the answers of clients and commands, the requests at a mock provider, and the rows of effects, which had no unique constraint. The program is not in the repository.
Each run had 25 to 90 s of load. Those of terminate, callbacks, children and pauses were repeated after the fixes, and PostgreSQL and one rate limit ran after them too.

## Verdicts

| Promise | Record | Verdict |
|---|---|---|
| A pause outlasts kills and failovers, and no attempt starts after `pause --wait` | Three runs with 9,388 calls of short, long, limited, callback and PostgreSQL handlers | Holds, with finding 1 |
| Cancels, deadlines and webhooks apply during a pause | The same runs, and single calls | Holds, with finding 2 |
| At most the limit in any sliding period, with retries, steps, sleeps and a shared limit | The most was 100 of 100 and 50 of 50 per second, also after `resume`, and 20 of 20 per 10 s | Holds |
| One busy instance gets about 95% | 88 to 97 in whole seconds without faults, with one of 40 below 90. With faults 15 to 97 | Holds on average |
| An urgent call and another tenant's call start within 1 s | Behind 4,800 calls: at most 83 and 104 ms. With faults at most 1.0 and 2.2 s, and medians of at most 20 and 221 ms | Holds without faults |
| A tenant waits for about one call of each other tenant | At 20 per 10 s with a backlog on all instances, the hot one started a new tenant only every 6.9 s, which is every second permit, while several waited. With faults their median was 50 s | **Doubtful**, finding 8 |
| Either the handler or the termination commits; hooks run once; a filter skips terminated calls | 1,600 races, of which 636 were terminated. Each had one effect after its re-drive | Holds, with finding 3 |
| A webhook completes one wait once, and a 200 is never followed by a timeout | 18,570 webhooks for 3,714 runs, most near the timeout, which 1,256 reached. Each status fitted the result, no run had two `completed`, and no token changed | Holds |
| Wrong, late and malformed webhooks; a re-drive reopens the wait; a repeat after a purge | Single requests | Holds, with finding 4 |
| A call exists if and only if its PostgreSQL transaction commits; effect and hook commit once | 5,048 relayed calls, 1,702 cancels, 12 unknown commits, 17 kills of the server, 420 re-drives | Holds |
| A cancel or `terminate` that stops a PostgreSQL handler leaves no effect | 1,698 races: 154 cancelled, 308 terminated | Holds |
| A purge erases every copy within 3 minutes under `SecureDelete` | 180 parents with children, signals, callbacks, keys, metadata and errors, and requests of up to 400 KB. No file had the marker 115 s after the last purge of the second run, and six had that of an unpurged call | Holds |
| A purged call keeps its key and is not re-driven; an open parent keeps its children | The same, and 317 purges that raced the re-drive of a replaying parent | Holds, with finding 5 |
| `CallChildren` makes each child once through kills, cancels, terminations and re-drives | 252 parents with 1 to 700 children, 62,993 in all. 19 batches were interrupted. Five re-drives were refused; the one whose reason was read had the documented one | Holds |
| A generated TypeScript client submits, waits and cancels | `openapi-typescript` and `tsc --strict`, without faults | Holds |
| Bad input is refused with its cause | About 100 command lines and requests | Holds, with findings 6 and 7 |

Not exercised: TLS, lost disks, partitions, recoveries and restores, the archive, the time before format 8, rollouts that change a limit, listed instances, a backlog of 100,000 calls,
priorities at concurrency slots, `drain` and `retire` under a pause, the status page, lib/pq, a standby of PostgreSQL, and the pruning of its tables.

## Findings

| | Finding | Result |
|---|---|---|
| 1 | A former leader started two short handlers in the 3 ms after its SIGCONT, during a pause that it had missed. Neither committed | The manual says so |
| 2 | During a pause, a webhook that came after the timeout of its `Select` won | The manual says so |
| 3 | `terminate` said "has no run yet" for a run that had reached the provider. By the code, a run that finishes between the two lookups is not found | It looks again. None in the next 685 |
| 4 | The body `null` completed a callback with the zero value | It gets 400 |
| 5 | After a purge, the key with another struct request gets `commit_unknown`, not a conflict, and the message blamed an earlier release | Message and manual. Hashes of single fields would decide it, but reveal their values |
| 6 | The diagnosis offered a cancel past `DisableCancel`. A stopped kernel gave exit code 1. A repeated label name had an unclear error | Fixed |
| 7 | `purge` with a mistyped label, and `--exclude-error-code` with a mistyped code, succeed without a hint. `purge` of an unknown id exits with 1, not 4 | [Fixed](erasure.md#a-selection-that-finds-nothing) |
| 8 | Under a slow limit, one large tenant seems to get every second permit of an instance, however many tenants with one call wait there | [Fixed](priorities-and-fairness.md#a-backlog-got-every-second-permit). The limit held |

Four alarms were errors of the checker: `ErrStopped` of a node that shut down was taken for a result, a provider that failed three times in four kept runs in their backoff,
urgent calls at the rate of the limit starved the others as documented, and the checker repeated a `redrive` that had rightly refused calls with a cancel request.
