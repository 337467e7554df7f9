# Independent audit

The simulator and the testbed share one workload and one checker, so a wrong assumption there hides a fault in both.
`internal/audit` was written from the documents, without reading either. It imports only the public packages and runs the
`callkernel` command.

```sh
go run ./internal/audit --duration 180s --seed 9    # Linux, as root
```

[auditing-replicas.md](auditing-replicas.md) continues this for replicated services.

## Method

Four processes with mutual TLS call each other and themselves through one TCP proxy per direction. Clients and handlers write what
they see to a pipe. Effects and hooks write rows without a unique constraint. The stock SQLite driver reads those at the end, and
before a database is discarded, so an effect that was lost with a disk still counts as an effect.

Kills, shutdowns, pauses and power losses hit one or more instances at once, while partitions close or stall connections in one or
both directions. A power loss replaces a loop-mounted ext4 file system by a copy of its image; an unsynced marker file shows that
the page cache was dropped. In the first half of a run, databases are also restored or emptied, started without a recovery, and then
recovered. Calls in doubt are resolved from the recorded effects. The seed fixes the plans, not the timing.

## Promises tested under load

Sums of seeds 5, 6, 9 and 12 at 180 s, with all fixes below (the last is 058e731): 459,369 calls and timers, 126 kills,
139 shutdowns, 134 pauses, 195 partitions, 119 power losses, 23 restores, 22 emptied databases, and no violation.

| Promise | Observations |
|---|---:|
| G1 a committed call is saved with its transaction's rows | 359,530 |
| G1 a done call has exactly one effect, whose response it returns | 298,598 |
| G1 a failed or cancelled call has no effect | 93,497 |
| G1 an error from Update means that nothing was saved or sent | 35,070 |
| G2 every call reaches a final state | 245,827 |
| G2 a final state never changes | 370,230 |
| G2 status, Wait, OnResult and the callee agree | 1,266,803 |
| G3 at most one cancel reports stopped, and then there is no effect | 80,732 |
| G3 any other cancel reports the final state | 151,780 |
| G3 a committed cancel has one outcome, also after a restart | 292,341 |
| G4 a watch yields increasing revisions | 606,093 |
| G4 no restart, power loss or recovery lowers or reuses a revision | 405,681 |
| G5 a call to an unreachable instance waits, and runs on one instance | 38,001 |
| G7 what was acknowledged just before a power loss survives it | 47,244 |
| G8 an old or empty database is fenced, and runs and answers nothing | 45 |
| G8 a lost disk causes no second effect | 124,406 |
| G8 only a lost disk puts a call in doubt | 19,231 |
| recovery lists every lost effect and every lost call that took effect | 41,224 |
| no other fault fences or stops an instance | 484 |
| a call fails or is cancelled only for its own cause, with that code | 391,697 |
| an error is retried up to MaxAttempts | 15,271 |
| OnResult commits exactly once | 293,384 |
| OnAbort commits once for a started run that is not done, else never | 125,402 |
| OnAbort starts after the last attempt has returned | 38,149 |
| OnCompensate commits once for a done child of an aborted parent, else never | 64,072 |
| no cancel or deadline stops a call after DisableCancel | 12,210 |
| a saved step keeps its result and does not run again | 14,390 |
| Run.IdempotencyKey is the same in every attempt and in OnAbort | 44,929 |
| a call or child has one id in every attempt, and no other call has it | 422,707 |
| no sleep, delayed call or timer ends early | 160,587 |
| a timer fires exactly once unless its cancel reported stopped | 21,405 |
| a deadline cancels a call, and not before its time | 18,085 |
| an idempotency key returns the first call, or a conflict | 123,882 |
| calls with one ordering key run one after another | 22,479 |
| a routing key always reaches the same instance | 175,247 |

The audit can fail. With the sync removed from the storage layer it reported 10 promises as violated, G7 in 366 of 366
observations. With saved steps ignored and every cancel of a cancelled call reported as stopped, it reported exactly those two.

## Promises tested by single programs

| Promise | Evidence |
|---|---|
| G5: a duplicate after GC is refused | 100 calls replayed on a plain connection after GC: 100 refusals, no handler ran |
| G5: a full backlog is refused with a code | The fourth call at a limit of 3 got `backlog_full` |
| `expired` differs from `unknown_call`; an idempotency key outlasts the record | Both, at a retention of 1 ns |
| Transaction control, pragmas and writes to kernel tables are denied | 26 statements, with triggers, temporary tables and renames; none did damage |
| A leaked `Stmt`, `Rows` or `Row` does nothing; a wait inside a transaction is an error | Each returned an error |
| Methods are safe for concurrent use, also during `Shutdown` | 60 cycles with 16 goroutines: no hang, and no goroutine or descriptor left |
| One kernel per database; a database belongs to one instance | Refused through a symbolic link, a hard link and another name |
| A moved database continues, and its original is fenced | Both |
| A certificate names its instance; `WithAllowedCallers` | Another name, another authority, an operator's certificate and plain TCP made no call; `permission_denied` |
| Payload limits, and extreme times, limits and keys | 0 bytes to 65 MiB with unequal limits; `MaxInt64`, the year 9999, NUL bytes |
| An error code survives the wire and does not steer the kernel | 13 of the kernel's own codes, returned by a handler |
| A full disk acknowledges nothing unsaved | 758 acknowledged calls, 758 effects |
| More sleepers than goroutines; detached children; hooks registered after a cancel | 12,000 runs with 12,000 effects, none early; one compensation; both hooks ran |
| `JSONCodec` follows `encoding/json` | 51 unusual values and inputs, no difference |

Not tested here: a failed sync, handlers that kill their process, the fairness of flow control, certificate
rotation, metrics and traces, and macOS.

## Faults found

Each is fixed and has a test.

| Found by | Fault | Fix |
|---|---|---|
| Probe | Code in the service that read the database file dropped SQLite's POSIX locks. The next outside SQLite reader then deleted the live WAL, and a crash would lose every later commit | Open file description locks on SQLite's own descriptors. The driver's switch for them is process-wide and omits the `-shm` file. Linux only |
| Probe | Commits kept succeeding after the database or WAL was deleted | A check at most once a second stops the kernel, after a checkpoint that saves a deleted WAL |
| Caveat | SQLite applied a leftover WAL to a restored backup | `Open` refuses that pair and names the file |
| Probe | A step name reused for another method in a later attempt returned the first method's response | A permanent error |
| Probe | A nil pointer returned as a handler's error ended the process | It counts as that function's panic |
| Probe | An interceptor that returned nil or panicked ended the process | The execution continues |
| Probe | The id of a rolled-back cancel was given to the next cancel of that call | A token in the id (cancel-ids.md) |
| Probe | A call to the instance itself and its child waited for each other if they shared an ordering key | Cycle detection (wait-cycles.md) |
| Probe | `runtime.Goexit` in a transaction function stopped the kernel | A new writer repeats the batch without that function |
| Load, 4 of 295,513 calls | A recovery changed `deadline_exceeded` to `cancelled` | `Cancel` carries the cause, and the run keeps it |
| Load, 3 of 295,513 calls | `lost_effects` omitted a call that was unbound in its caller's backup and recovered since | The late result carries the binding. A lookup by run id was rejected, since it cannot tell a collected run from a lost one |
| Load, seed 9 | An instance was backed up in a partition. Every peer confirmed the backup, which ran 14 finished calls again, some on other instances | The backup of a running instance is fenced until a recovery |

Four runs of 20 to 90 s had passed before runs of 180 s found the last three, so use the longer duration.

The last fault was a documented limit, and the audit reached it by mistake. It waited until a peer had seen a commit after the
backup, but took a fired timer for such evidence. The product now closes that case, so the wait was removed, which is stricter.
One other run ended early on a busy `umount`, which is now retried.

## Left as it is

- A file copy, a rolled-back volume or the backup of a stopped instance is still detected only through peers.
- `Open` on a disk without any free block fails with `storage_failed`, not `disk_full`. It works once there is space.

## The repeat after the last changes

Seeds 21 and 22 reported three calls that failed "without a cause". In each, an operator had resolved a child as
cancelled, and its parent failed with `handler_failed`. The checker still expected the child's code, which `520eba3`
had deliberately stopped passing on. It now expects exactly `handler_failed`; a second model reviewer confirmed that this is as strict.

## After the first release

The promises were listed again, and 17 checks were added to the 35 above.

| Workload or fault | Checks |
|---|---|
| Chains of up to three generations of children that share one or two ordering keys | A descendant overlaps no unrelated call of its queue. Each `ErrDeadlock` has a cycle in a wait-for graph built from the record |
| Cancels that are rolled back, repeated with their batch or lost in a crash | Their ids stay unknown |
| Panics and `runtime.Goexit` in `Update`, handlers and hooks | Only that function fails |
| Waits, watches and lookups with timeouts of microseconds | No id, request, metadata or error message of another call; no revision decreases |
| Calls on a handler's `Tx`; attempts that outlast their timeout | The call exists exactly with the effect; the attempt commits nothing |
| Up to three instances drain, half of the time with a kill meanwhile. Each is killed and leaves the directory when its `Drain` returns | Its own work has ended, and no peer has a record that needs it |
| `--upgrade-from`: this package, compiled against an older commit. Instances move to the new build by restore, shutdown, kill and power loss | Calls in both directions, open calls, runs and stored cancel ids keep every promise. The old build refuses a migrated database |
| `--clock-steps`: a build overlay adds a stepping offset to `time.Now`. A time namespace cannot shift the wall clock | G6 |

| Run at a111e4d or 2dd9586 | Calls and timers | Violations |
|---|---:|---:|
| Seed 71, 180 s; seed 73, 120 s | 171,722; 127,629 | 0 |
| Seed 72, 90 s, 284 clock steps | 76,935 | 0 |
| Seeds 1 and 63, 60 s, upgrade from 368a1f4 | 107,963; 170,934 | 0 |
| Seed 44, 120 s, race detector, `--call-interval 60ms`, at 0b77901 | 24,618 | 0 |

In another run of seed 63, two paused instances died of SIGHUP as the shell that had started the audit exited. Nothing else failed in it.

### Faults found

| Found by | Fault | Fix |
|---|---|---|
| Load, 3 runs | After a recovery, a descendant waited for the ordering key of its ancestor, which was in doubt until that descendant ended | `LateDependency` finds the run by call id |
| Load, seed 71 | A drain waited for a peer's run of a lost call, and that run for a call to the draining instance | The peer starts the trace, and `DrainWait` keeps the drain in its first phase. Confirming at once would strand the run's result |
| Writing the order check | If an ancestor was cancelled, the next call with its key ran beside the descendant that had overtaken it | Such a descendant holds the key itself |
| Load, seed 63 | A cycle that had formed under the old release was traced every 30 s, and delayed a drain by 84 s | A drain's trace skips that backoff. This one now has [a test](untested-fixes.md) |

### The new checks can fail

Each has a case in `checker_test.go`. These bugs were also planted in the kernel, some of them together.

| Planted bug | Reported |
|---|---|
| Cancel tokens are ignored | 4,401 of 4,592 ids |
| Every cycle is a deadlock; none is | 489 of 490 deadlocks; 1 broken order |
| `Goexit` fails the whole batch | 207 `Update` errors |
| A watcher is read after its reuse | 50 foreign statuses or errors |
| A timeout does not fence the attempt | 121 of 122 attempts |
| `Drain` returns early; it follows no children | 442 calls and 21 of 21 removal checks; the drain times out |
| Ids without a token are refused | 339 calls from the old release to the new |

### Where the audit itself was wrong

- A short handler in the last batch of a killed process leaves no record, so the call can run elsewhere once its shard has moved.
  Three checks assumed one instance. The first exception was too wide, and two model reviewers narrowed it.
- A call that was lost with its caller's disk holds no ordering key. The guarantees now say so.
- A process that was stopped before its `CancelDrain` left the instance draining to the end of the run.
- Unexplained: the run with the last planted bug also reported 21 calls with attempts on two instances, none with two effects. Its
  record was deleted by mistake. A batch that `Goexit` rolled back, followed by a smaller commit and a kill, would explain it, but
  72 further removals did not repeat it. The check still reports that case.

## GC and the remaining options

Another checker, who had written neither the kernel nor the audit, added five checks. Each has a case in `checker_test.go`, and one
run had five planted bugs.

| Check | Planted bug | Reported |
|---|---|---|
| A detached child continues when its parent ends | The option is ignored | 968 of 1,000 children |
| `WithSameInstanceAs` reaches only the instance of the earlier call | The option is ignored | 251 of 469 attempts |
| No more attempts work at once than the limit, also after a sleep or a cancel | One slot too many | 97 of 441 starts at the limit |
| No call expires before its retention has ended | GC does not wait | 1,447 of 36,068 calls |
| Only a finished call expires, and every later lookup says expired | A tenth of the collected calls are unknown | 3,948 of 38,848 calls, under G1 |

`--retention` is a run of its own. With GC in every run, the last sweep would find few records to compare, and a recovery would be
incomplete by design. So such a run loses no disk, and in any other run `expired` remains a violation. An expired call is excused only
from a last status and from the cancel outcomes that nobody read in time. Its effects, hooks and earlier observations all count.
At 1 ns no final state is seen twice, so that promise is reported as untested; use 1 s.

The id of a rolled-back call also reads as `expired` once GC has passed it, since the kernel keeps only a cursor. The audit accepts that.

Still not checked under faults: certificate expiry, `RetentionBytes`, and GC together with a lost disk.

### Attempts on two instances

The kernel can do what the unexplained run showed, and that breaks no promise. A short handler normally runs in the transaction that
records the receipt of its call, and a `runtime.Goexit` rolls both back. If the shard moves before the frame is applied again, the
callee rejects the call, and the caller binds it elsewhere. `TestCallOfRolledBackBatchTakesEffectOnlyOnItsNextInstance` shows that on
real kernels, without a kill: two executions and one effect. The simulator's workload has no `Goexit`. By the code, the same follows
if the session closes first and the resent call meets a drain or a shutdown.

G1 and G5 count committed effects, and a transaction function may run more than once. A long handler starts only after its run has
committed, so it cannot move. `docs/architecture.md` said that a rejection proves that the call never started, which was too strong.
Whether those 21 calls took this path is unknown without their record. The check is unchanged, so it can report this harmless case.

## The check at c6c03fd

Each seed was new. No run had a violation or an untested promise.

| Run | Seed | Calls and timers | Promises | Kills | Shutdowns | Pauses | Partitions | Power losses | Removals | Other faults |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---|
| 180 s | 911 | 241,578 | 48 | 18 | 21 | 19 | 42 | 24 | 10 | 7 restores, 7 emptied databases |
| 120 s, `--clock-steps` | 912 | 169,081 | 47 | 17 | 17 | 15 | 33 | 19 | 6 | 350 clock steps, 5 restores, 5 emptied databases |
| 120 s, `--upgrade-from 368a1f4` | 913 | 186,434 | 54 | 21 | 19 | 25 | 39 | 20 | 7 | 4 upgrades, one by a power loss; 1 downgrade |
| 120 s, `--retention 1s` | 914 | 171,213 | 46 | 28 | 21 | 19 | 34 | 23 | 7 | GC throughout |

A separate process read each WAL index about every 2 ms. It counted a background checkpoint when `mxFrame` grew while
`nBackfillAttempted` exceeded `nBackfill`, and saw 979, 736, 627 and 585 of them. Of the 87 power losses, 71 followed such a checkpoint
on that disk since its previous power loss, and 4 left a checkpoint incomplete. That is too few to test the copy itself, which
the power-loss tests of `internal/database` do.

Ten earlier runs with the new checks (seeds 801 to 804, 811 to 813, 821, 822 and 901) had no violation either. The fault that c6c03fd
fixes was found by the simulator, and the audit cannot reach it, since it never retires an instance.

## The last check, at d1f7a3b

A checker who had written none of the code ran four audits of 180 s concurrently, once each, with new seeds. No run had a violation
or an untested promise.

| Run | Seed | Calls and timers | Promises | Kills | Shutdowns | Pauses | Partitions | Power losses | Removals | Other faults |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---|
| Default | 1001 | 159,919 | 48 | 13 | 21 | 20 | 34 | 15 | 9 | 5 restores, 5 emptied databases |
| `--clock-steps` | 1002 | 199,432 | 47 | 20 | 19 | 18 | 47 | 24 | 5 | 512 clock steps, 6 restores, 6 emptied databases |
| `--upgrade-from 368a1f4` | 1003 | 236,444 | 54 | 32 | 31 | 29 | 57 | 30 | 7 | 4 upgrades, 1 downgrade |
| `--retention 1s` | 1004 | 148,302 | 46 | 31 | 24 | 25 | 39 | 32 | 7 | GC throughout |

The audit fills no disk, retires no instance and replays no message, so it cannot confirm d1f7a3b, c6c03fd or the replay case of
2806c8e. Those were reviewed instead. Their five regression tests pass, and each fails with its fix reverted.

d1f7a3b helps only calls in the backlog. In a simulation with a subset of one instance, whose disk was full, a restarted caller made
200 small calls without a key. 136 finished, and 64, the standing credit, were still open after 60 s. Bound calls wait for free
space, which G2 assumes, so only the changelog was corrected.

| Changed check | As strict as before |
|---|---|
| 6936e95, `storage_failed` in the testbed | Stricter than its parent. Unlike the first release, it accepts that code, but only from a checkpoint after an injected sync failure |
| 085094f, two further mutations | Yes. They restore the call and the local status that 9e9d5b0 removed from `send_before_sync`. Seeds 5, 8 and 20 detect the three |
| ae01930, `TestRetryHooksDoesNotEndSleep` | Yes. It waits for the delayed start report, and no assertion changed |
| e24f5b3, the late `Hello` | Stricter. It keeps the old case and adds one |
| 75ce292, long faults of 16.2 to 18 s instead of 6.75 to 7.5 s | Yes. They must exceed the timeout, which rose from 5 to 15 s. By calculation, a run of equal duration has about a fifth fewer partitions |

## Format 3

A checker who had written none of the code compared the list of promises with the changes since 52f8178. The unchanged audit passed
(seed 2001, 133,123 calls), but reached little of them. It wrote 300 to 700 packs of each kind per instance, yet read no request from
one after the result hook. An instance had under 2,000 idempotency keys, at most 26 of them in the index, and none expired. Requests
stayed below about 20 KB, every response had 26 bytes, and no handler used `Method.Wait`.

| Added workload | Checks |
|---|---|
| A client commits batches of up to 512 keys, without a pause until the running release has 65,536. It resubmits batches of every age, and at the end all | Each key returns its first call, and a conflict for another request: after restarts, after 65,536 newer keys and after an upgrade. A rolled-back key is free |
| Under `--retention`, keys last 0.25, 1, 5 or 20 times as long as calls, by instance | No key expires before its retention, or before its call's record |
| Requests and responses of up to 4,000 KiB without a period; bursts of 64 calls | `GetResult` returns both unchanged, at the end or at about the time of GC |
| A fifth of the parents wait through `Method.Wait` | A cycle through it ends with `ErrDeadlock`, and drains finish |

Ordinary calls with a key each would have needed millions of events. So a batch's calls are cancelled in their own transaction, and
one event describes the batch. An ordinary call is no longer resubmitted once it has expired, since its key may have expired too.

| Planted bug | Reported |
|---|---|
| `Open` replays 4,096 keys too few | 179 of 1,670 batches after a restart |
| One entry in 1,000 does not reach the index | 103 of 387 batches with 65,536 newer keys |
| A lookup misses 1% of `callkernel_keys` | 1,253 of 1,367 batches of the old release |
| Keys last half their retention | 68 of 1,342 expired batches |
| Most keys expire although their call is stored | 93 of 126 batches |
| Pruning deletes the entries of live keys | An instance stopped on a duplicate key |
| A lookup searches half the span of a pack | Instances were fenced within 5 s |
| GC deletes an open pack that a closed pack needs | 5 of 64,001 expired calls had a failed lookup |
| Reading a large payload swaps two bytes | 89 of 18,470 stored results, in one run with the first bug |
| Larger requests and responses stay in the reused receive buffer | 8 disagreements between observers, 1 call that failed without a cause, and a drain that timed out |
| A trace ignores `Method.Wait` | A drain timed out, before any verdict. Only `checker_test.go` shows that check itself failing |

## The check at 046b3c9

The first five runs shared 8 cores, with the disk images on tmpfs. Each had 180 s of load and a new seed. Such a load leaves few
inline writer steps, so a sixth run followed at a low rate. With coverage counters, which only processes that exit normally write, an
earlier run at that rate had 4,622 inline steps, and one on saturated cores 407. Without GC, the 11 databases that were sampled had
88,000 to 215,000 keys in the log, about 33,000 of them only in memory, and 3,700 to 9,500 packs.

| Run | Seed | Calls and timers | Keys resubmitted | Promises | Reports | Kills | Shutdowns | Pauses | Partitions | Power losses | Removals | Other faults |
|---|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---:|---|
| Default | 2011 | 177,992 | 2,100,527 | 52 | 0 | 12 | 17 | 13 | 64 | 16 | 9 | 3 restores, 3 emptied databases |
| `--clock-steps` | 2012 | 177,121 | 2,110,026 | 51 | 0 | 9 | 10 | 10 | 45 | 13 | 6 | 499 clock steps, 2 restores, 2 emptied databases |
| `--retention 1s` | 2013 | 135,588 | 1,579,748 | 51 | 1 | 25 | 26 | 23 | 38 | 29 | 11 | GC throughout |
| `--upgrade-from 52f8178` | 2014 | 176,120 | 2,419,736 | 59 | 5 | 26 | 34 | 30 | 56 | 29 | 7 | 4 upgrades, 1 downgrade |
| `--upgrade-from 368a1f4` | 2015 | 263,520 | 2,972,727 | 59 | 0 | 35 | 42 | 36 | 67 | 43 | 9 | 4 upgrades, 1 downgrade |
| `--call-interval 60ms` | 2016 | 100,233 | 1,440,647 | 52 | 0 | 25 | 23 | 27 | 55 | 26 | 13 | 7 restores, 7 emptied databases |

No promise was untested. These are the sums of the six runs.

| Promise | Observations | Reports |
|---|---:|---:|
| G1 a committed call is saved with its transaction's rows | 648,916 | 0 |
| G1 a done call has exactly one effect, whose response it returns | 632,666 | 0 |
| G1 a failed or cancelled call has no effect | 181,910 | 0 |
| G1 an error from Update means that nothing was saved or sent | 159,174 | 0 |
| G2 every call reaches a final state | 588,791 | 0 |
| G2 a final state never changes | 661,659 | 0 |
| G2 status, Wait, OnResult and the callee agree | 2,694,090 | 0 |
| G3 at most one cancel reports stopped, and then there is no effect | 157,325 | 0 |
| G3 any other cancel reports the final state | 267,770 | 0 |
| G3 a committed cancel has one outcome, also after a restart | 626,587 | 0 |
| G4 a watch yields increasing revisions | 1,169,928 | 0 |
| G4 no restart, power loss or recovery lowers or reuses a revision | 705,496 | 0 |
| G5 a call to an unreachable instance waits, and runs on one instance | 79,442 | 6 |
| G7 what was acknowledged just before a power loss survives it | 55,450 | 0 |
| G8 an old or empty database is fenced, and runs and answers nothing | 26 | 0 |
| G8 a lost disk causes no second effect | 53,520 | 0 |
| G8 only a lost disk puts a call in doubt | 3,316 | 0 |
| recovery lists every lost effect and every lost call that took effect | 18,400 | 0 |
| no other fault fences or stops an instance | 684 | 0 |
| a call fails or is cancelled only for its own cause, with that code | 814,140 | 0 |
| an error is retried up to MaxAttempts | 27,750 | 0 |
| OnResult commits exactly once | 775,316 | 0 |
| OnAbort commits once for a started run that is not done, else never | 278,294 | 0 |
| OnAbort starts after the last attempt has returned | 65,295 | 0 |
| OnCompensate commits once for a done child of an aborted parent, else never | 200,552 | 0 |
| no cancel or deadline stops a call after DisableCancel | 21,963 | 0 |
| a saved step keeps its result and does not run again | 34,395 | 0 |
| Run.IdempotencyKey is the same in every attempt and in OnAbort | 85,445 | 0 |
| a call or child has one id in every attempt, and no other call has it | 867,382 | 0 |
| no sleep, delayed call or timer ends early | 288,897 | 0 |
| a timer fires exactly once unless its cancel reported stopped | 49,608 | 0 |
| a deadline cancels a call, and not before its time | 30,153 | 0 |
| an idempotency key returns the first call, or a conflict | 266,426 | 0 |
| calls with one ordering key run one after another | 163,674 | 0 |
| a routing key always reaches the same instance | 353,920 | 0 |
| a descendant with its ancestor's ordering key runs as part of that call | 22,225 | 0 |
| ErrDeadlock needs a cycle through another call's ordering key or Method.Wait | 4,003 | 0 |
| the id of a cancel that did not commit stays unknown | 121,956 | 0 |
| Update returns the error, panic or Goexit of its own function only | 194,148 | 0 |
| ids, requests, metadata and error messages belong to their call | 5,027,394 | 0 |
| G4 lookups under ending contexts see no revision decrease or change | 175,261 | 0 |
| a call on a handler's Tx exists if and only if the effect does | 24,547 | 0 |
| an attempt that timed out commits nothing | 8,435 | 0 |
| Drain returns after the instance's calls, timers and hooks have ended | 1,923,051 | 0 |
| after Drain, the instance runs nothing and no peer depends on it | 55 | 0 |
| a detached child continues when its parent ends | 18,899 | 0 |
| WithSameInstanceAs reaches only the instance of the earlier call | 8,064 | 0 |
| no more attempts work at once than WithConcurrencyLimit allows | 5,028 | 0 |
| GetResult returns the stored request and response unchanged | 551,887 | 0 |
| a cycle through Method.Wait and an ordering key ends with ErrDeadlock | 3,496 | 0 |
| a batch of idempotency keys holds after a restart, power loss or recovery | 25,747 | 0 |
| a batch of idempotency keys holds after 65,536 newer keys | 9,272 | 0 |
| G6 a call that is open during a clock step keeps every promise | 24,204 | 0 |
| no idempotency key expires before IdempotencyKeyRetention has ended | 3,652 | 0 |
| an idempotency key lasts as long as its call's record | 321 | 0 |
| only a finished call expires, and every later lookup says expired | 84,905 | 0 |
| no call expires before its retention has ended | 84,905 | 0 |
| upgrade: a call from the old release to the new keeps every promise | 15,239 | 0 |
| upgrade: a call from the new release to the old keeps every promise | 9,882 | 0 |
| upgrade: open calls and timers continue | 1,920 | 0 |
| upgrade: open runs continue | 658 | 0 |
| upgrade: a stored cancel id keeps its outcome | 16,953 | 0 |
| upgrade: a batch of idempotency keys of the old release holds | 4,162 | 0 |
| upgrade: the old release refuses a migrated database | 2 | 0 |

### The six reports

All are the case that [Attempts on two instances](#attempts-on-two-instances) predicted, this time with a record. Each was a first
attempt of a short handler, and another function of its batch called `runtime.Goexit` less than 1 ms later. Five calls ended done with
one effect, and one failed as planned with none.

- Seed 2014, five calls: smaller batches committed after the rollback, the process was killed about 50 ms later, and its shards moved.
  The callers that watched saw `wrong_shard`.
- Seed 2013, one call: the instance was being shut down. The call was a child, so the record has no status with the rejection's code.

No promise was broken, so the check was wrong. 823cd3b extends its exception for the last batch of a killed process to a first attempt
that a `Goexit` followed with no committed row in between. The instance still needs a reason to reject the call: a removal, or a
shutdown of that process. Seven test cases hold the exception to that. Both records then had no report, that of seed 2013 after the event
for its shutdown signal, which was not yet recorded, had been added. The same seeds on the same kernel had none either, in 229,608 and 271,523 calls.
A model reviewer found that exception too wide, and 6aa9d29 narrows it (relaxed-checks.md). The two records pass that version too.

### Not covered

- A failed commit, as on a full disk or a failed sync, and so the rollback of keys in memory and of other volatile state.
- Handshakes on an overloaded host, the 60 s limit and a changed address. All instances share one host, so the preference for it decides nothing.
- `WaitCancel` in a handler, `Method.Wait` for a call that is no child, and waits that a handler can abandon.
- Key expiry together with 65,536 live keys, a clock step, an upgrade or a lost disk. GC of the packs of an older format.
- Codecs other than JSON, `runtime.LockOSThread` in a transaction function, retired instances and replayed messages.

### After the last fix

`43d5c68` changed the order of queued inputs (input-fairness.md). Its author ran the unchanged audit, with the narrowed G5 check, on that commit
for 180 s each: default, `--clock-steps`, `--retention 1s` and `--upgrade-from 52f8178`, with seeds 2021 to 2024. They made 982,840 calls and
timers through 87 power losses, with no violation.
