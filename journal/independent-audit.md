# Independent audit

The simulator and the testbed share one workload and one checker, so a wrong assumption there hides a fault in both.
`internal/audit` was written from the documents, without reading either. It imports only the public packages and runs the
`callkernel` command.

```sh
go run ./internal/audit --duration 180s --seed 9    # Linux, as root
```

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
had deliberately stopped passing on. It now expects exactly `handler_failed`; a second reviewer confirmed that this is as strict.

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
| Load, seed 63 | A cycle that had formed under the old release was traced every 30 s, and delayed a drain by 84 s | A drain's trace skips that backoff. This one has no test of its own |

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
  Three checks assumed one instance. The first exception was too wide, and two reviewers narrowed it.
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
