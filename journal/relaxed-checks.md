# Review of relaxed checks

## Problem

Several checks were relaxed after seeds of `lost-disks` failed. Each could hide a kernel bug, so a model reviewer who had written none of
the code judged them against the limit of G8 as it was designed: lost commits do not come back, and a rollback in place is seen only
once a peer that saw the lost commits is contacted.

## Verdicts

Each old check demanded something impossible, and each replacement exempted too much. The narrowed checks found no kernel bug in
16,000 seeds or in one run of `storage-faults`.

| Relaxation | Why the old check was wrong | What the replacement also accepted | Now |
|---|---|---|---|
| Repeated children (68b0837) | A parent that runs again has lost the record of its children | Any repeated child in the cluster, whatever its ancestors | An ancestor must be a call of the instance that was rolled back |
| Double losses (9392eb6) | No evidence of the lost commits exists anywhere | Two surviving effects after a confirmed copy, once any other instance lost a disk | Only repeated descendants of calls between those two instances. A peer that keeps an effect keeps its position too, so two surviving effects fail. |
| Parents fail as `resolved` (467ba04) | A handler returns its child's error | That code on any call, in a run with any loss | The loss must affect a descendant |
| Ordering (467ba04) | A restored caller reuses counters, and a lost row has no index in the new commit order | Any reordering across a restart of any caller, in a run with any loss | Only if that caller lost its disk. Leaving out lost rows is correct. |
| No evidence at a child's caller (e6a89d3, 467ba04) | A child has no row, and its record can be lost | An effect without a call when only the callee lost its disk | The caller must have lost its disk |
| Only a serving witness must object (6c28bfb) | A witness without a process cannot answer | Silence of a witness that is still opening. Recent peers had never been required. | Each witness or known peer that has a process and the evidence must object |
| A moved database may be fenced (3392d1b) | A peer that lost its database cannot confirm that nothing was lost | A fence for any reason, even after all recoveries had ended | Only during an open loss, and only for that reason (`move_fenced`: 127 of 1,507 moves) |
| Parents fail as `backlog_full` (e6a89d3) | G5 allows a child to be refused | That code on any call | The call must have children |

Double losses are not in the designed limit, which names only rollbacks in place. They extend it, as `docs/guarantees.md` says. So do
copies that repeat work of which no peer has stored anything. Only a replica could keep the missing evidence.

The original exemption was too broad as well: an undetected loss on either side excused every rule. It no longer excuses G7 or
routing, and a loss at the callee excuses nothing that the caller's clients saw, such as a decreasing revision.

## The duplicates within the limit

A survey of about 4,900 seeds before the narrowing had ten calls with two surviving effects, in seeds 1202, 1929, 2280, 3875, 4251
and 4716. All have one shape:

1. The backup holds an open call to the caller's own service. A lost commit sends it to the other instance, which runs it.
2. The caller is rolled back in place inside a partition, and starts.
3. It reaches only itself, so it runs the call itself.
4. The first `Hello` with a lost position fences it within 41 ms. In every case the second effect precedes that `Hello`.

They lie inside the designed limit. At first the traces seemed to show dozens of ignored `Hello`s. A trace records a frame before
the fault layer drops it; a print in `receiveHello` showed that none had reached the kernel.

## Other changes to checks, limits and workloads

These were judged from their diffs alone.

| Change | Verdict |
|---|---|
| The liveness timeout restarts while fatal handlers are being stopped (6257589) | Accepted. No time is promised, and each restart needs another stopped call. |
| GC gets 9/4 instead of 5/4 of `Retention` (9ebb946) | Accepted for keys, which are now extended by one `Retention`. It is looser than records need. |
| `unknown_service` counts as a rejection (b94f65d) | Correct for a call pinned to a removed instance. Like the other rejection codes, it is accepted on any call. |
| During the run, a child may have no evidence at its caller (e6a89d3) | Accepted. Its caller can die before it sees the commit, and the final check of the same history has no such exemption. |
| A drain that times out is cancelled and repeated (b94f65d) | The old check was right: a drain can wait for a run whose child it refuses. The change works around that deadlock, which remains. |
| Fleet scenarios get a warm-up, later 90 s for `fleet-10x`, and 30 s instead of 20 s to drain (a9bb7d9, 55849fd) | Safety checks are unchanged. The latency figures no longer cover a cold start under full load. |
| Fresh calls count from the first result per connection (2dbcff2) | Stricter for progress, looser for `fresh_p99_ms`, which omits the wait for each reconnect |
| `backlog-10x` has a shorter outage (66bd597), `retention` a size cap (b2ff86e), and `lost-disks` moves load to the backup (467ba04) | Accepted. The backlog is as large, replays are ten times as many, and the load is where the fault is. |

## Regression tests

Six bugs of `recovery.md` had no test: the endless scan, the incomplete report, the repeated timer, the released run, the ack without
its position, and the resident row. Each now has one that fails when its fix is removed. The incomplete report has two independent
guards, since the handshake's fourth `Hello` also delays the query; its test was checked with both removed.

## The four checks that the review left loose

| Was | Now |
|---|---|
| A call that failed or was cancelled before the backup never counted as settled | Any call with a result row, and any refused or rolled-back one, is settled. Its pending hooks must still run. |
| A loss ended at its recovery | A call that is made after the fence may be in doubt, and gets no other exemption. A child has no row that dates its creation, so its period still ends at the recovery. |
| With other faults, no peer had to object to a restore in place | Under any fault, no transaction may commit if it was submitted after the `Hello` of an informed peer arrived. Half of these seeds also get the long `VerifyTimeout`, and then a witness or known peer must object unless one of the two has had a fault since the restore. |
| The order of result hooks was not checked for a key that a loss affects | Only a call from the caller's restored database may finish before its predecessor. An undetected loss excuses the order of an effect only if it affects that call. |

The atomicity of `OnResult` with the final state had been skipped in any run with a loss. It is now skipped only at recovered instances.

Two of 15,000 seeds (712679 and 712912) failed the third check, through one kernel bug. A rolled-back instance with a long queue of inputs
timed out a handshake while the peer's `Hello` waited in that queue. It then discarded the `Hello` with its session, and kept running
although it had received the proof of its loss. `checkLateHellos` now reads the position in such a `Hello`.
`TestHelloFencesBusyInstanceAfterItsHandshakeTimedOut` fails without it. The other three checks found nothing.

Two of the next 25,000 seeds failed.

- 5206635 was an error of the new check. The required objector was still inside a slow sync of its `Open`, and not yet listening, although
  its slow disk had been repaired. That fault now lasts until the sync returns.
- 5218072 broke G4, under a rule that had not changed. One backup was recovered twice, and the only peer lost its disk in between. Both
  recoveries took generation 1, so a revision went from 2³² + 3 back to 2³². No evidence of the first recovery exists then, so no rule
  without a clock can order the two. A larger jump after a peer's loss would fail when that repeats. Revisions now restart at
  generation × 2⁴⁴ plus the Unix time in milliseconds: generations still order recoveries whatever the clock does, and the clock
  breaks a tie. `docs/guarantees.md` states that limit.

## Second review: 368a1f4 to 454817c

Another model reviewer, who had written none of them, read the changes to existing tests, rules, scenarios and limits. Two commits that
only move code (245d80c, 6b416e6) and the audit's own unit tests were left out.

| Change | Verdict |
|---|---|
| A slow disk counts as a fault until its sync returns (dbe7cbd) | Accepted. It adds at most one sync that began before the repair, and the check did not apply under faults in the first release. |
| The audit lets a call start at two instances (b38f1d2) | The old check was wrong for a short handler in the last batch of a killed process. The replacement also excused a live, idle process. It now needs a restart, and a drain or a moved shard, between the two attempts (5bf130e, 0b77901). |
| The audit compares ordered calls in pairs (552a58b) | Looser: a call whose process died just after the commit was left out. Its row now counts (0b77901). |
| The audit exempts a lost call from its ordering key (5bf130e) | Accepted. Its queue entry was among the lost commits, the recovery must have listed it, and `docs/guarantees.md` says so. |
| The audit does not count an execution that a `runtime.Goexit` repeated | Accepted. It needs the same attempt number and process, and an exit in between. |
| A drain must finish without being cancelled (a7e80ad) | Stricter, but no seed called `CancelDrain` any longer. Seeds now cancel drains at random, and a required counter shows it. |
| Ordered children and their ancestors may fail (a521a81) | Too broad: any code passed. Now only `deadlock` does, which held in 3,000 seeds. Only the audit checks the order of children, and that a cycle existed. |
| The disk-loss checks (150d818) | Stricter in each rule |
| Instances are placed by load (695b11e) | No check changes, but the workload is easier: the busiest host had 443 calls a second, and now has about 335. Latencies from before and after do not compare the kernel alone. |
| Hosts are sampled every 2 s (d4ba262) | Accepted. It also frees CPU, and a kill hides up to 2 s of a process's CPU time. |
| An established session times out after 15 s instead of 5 s (75ce292) | Accepted. The audit's faults were extended to match, and one scripted test fails without the timeout; 300 random seeds do not. |
| The protocol's scripts and exhaustive search run without the start report's delay (ae01930) | Accepted. They already delay and lose every message. One script and the seeds have the delay. |
| `Send` may keep a frame above 128 KiB (6831501) | Accepted. The contract changed, and the test has the boundary. |
| The sync thread's test separates the tracer from stack dumps (011463e) | Accepted. The combination crashes without the thread too. |
| Background checkpoints (b255c9a) | They weakened an unchanged test; see finding 14 of `dependency-review.md`. |
| The fixture of format 2 was written again (71562fb) | Accepted. That format was not released, and the fixtures of version 1 are unchanged. |
| The audit cancels a drain in every later process (3153bef) | Accepted. A drain lasts until it is cancelled, and no check changed. |
| The comparison adds a tuned run of `dense` (0c77807) | Accepted, since the default run remains. It also changes the number of instances and `GOMAXPROCS`, so both must be reported. |

## Third review: 454817c to 9e9d5b0

A further model reviewer had written none of these. 9e9d5b0 is the last reviewed commit.

| Change | Verdict |
|---|---|
| The testbed expects `storage_failed` after an injected sync failure (a49be5c) | The old check was wrong, since `docs/storage.md` gives a failed checkpoint that code. The replacement was looser: it also accepted the code from a commit, where it would tell the application that nothing was saved. The error must now come from a checkpoint. In a run with 38 failed syncs, 2 hit one and 36 a commit. |
| `send_before_sync` sends the callee's statuses from `Flush` (9e9d5b0) | Stricter, since a panic no longer counts as a detection. It was also narrower: the old mutation released calls and local statuses too. `send_call_before_sync` and `publish_before_sync` now do that. Seeds 20, 5 and 8 detect the three. With the same statements just after the sync, 2,000 seeds pass, so only their timing is detected. |
| The test of a late `Hello` runs with two delays (e24f5b3) | Stricter. The old case is unchanged. |

## Fourth review: 52f8178 to a984797

The model reviewer had written none of the changes in this table.

| Change | Verdict |
|---|---|
| Hosts are sampled every 5 to 15 s instead of every 2 s (65a1718) | Looser: the report took a killed process's CPU time from its last sample. It now takes it from the exit status (260ff46). A kill still hides up to 15 s of counters and peak RSS, and a host's power loss up to 20 s of CPU time. The checker uses no samples. |
| Arrivals use a timerfd, and the test application is cheaper (7677696, 6e16460) | Accepted. Overhead still counts from the scheduled time, but includes less of the generator's lateness. Latency and CPU from before and after do not compare the kernel alone. |
| `Resume` skips rows by id instead of by offset (6e16460) | Equivalent, since the row count already was the highest id |
| `bench latency` alternates kernel and floor (5bced26) | Accepted with the default warm-up; see below |
| The format 3 fixture requires `key_log` instead of `keys` (3b899fa) | Accepted. The older fixtures are unchanged and fill `keys`. |
| The simulator's GC check and `TestKeyOutlivesItsCall` include the new tables (3b899fa) | Stricter |
| The store's model also runs with gaps between ids; a lookup without the request is added | Stricter. The old cases are unchanged. |
| Two tests of silent servers set a short handshake timeout (262bb5f) | Accepted. One now also requires a reset. No test waits for the default of 60 s. |
| The expiry test also uses chains from real handshakes (92f16f3) | Stricter. The chain without a handshake is still cached before it expires. |
| The semaphore's test orders by start time; the verifier's test reads another map | Equivalent |
| The transport's test endpoint copies frames (003943b) | Accepted. The contract changed, and `Decoder.Reset` zeroes its copy, so later use of a request fails in any test. |
| `TestFrameLimit` uses distinct chunks (ee9a23a) | The old test corrupted a pool. The limits are the same. |
| The test of a lost database waits for a disconnect (3660fae) | Accepted. `RetirePeer` must refuse a connected peer, and no assertion changed. |
| The test of a slow callee goes through `sampleLatency` (cc08726) | Same limits. No test had a callee that fails quickly, which that commit stopped avoiding (43f837e). |
| The tests of the batch delay pass a time (7f3ece4) | Same assertions. Their 10 ms per batch keeps the count rule decisive, and a new test covers the time rule. |
| The audit accepts `deadlock` for a descendant behind an ancestor that uses `Method.Wait` (a984797) | Accepted. Only the new plans do so, and a cycle is still required. |
| The audit skips a resubmission once its call has expired (a984797) | Accepted. It needs the new short key retention, and the new batches of keys check that period. |
| `dedup_ends_with_gc`, the exhaustive search and `isSettled` use `DenseMap` | Equivalent |

### Seed 5518773 of `lost-disks`

The check was wrong. The only informed peer began a graceful restart at 164 ms, which counted as repaired at 169 ms. The restore followed
at 170 ms, the restored instance started at 299 ms, and the peer exited at 305 ms, before any connection had opened. That is inside the limit of G8.

The proposed patch extended the fault to any end of that process. It would also have excused a restore that itself kills a target in
its grace period. In a2bb395 the fault is extended only if the kernel has stopped by itself, and it counts from then, not only from the exit.
The model reviewer wrote that narrower form, so its evidence is this table. The mutation list has no entry for G8, so these were temporary.
In seeds 1 to 1,500, exactly the same seeds fail before and after.

| Mutation | Failing seeds |
|---|---|
| A position outside the history is ignored | 466 |
| `Open` does not wait for answers | 69 |
| `Open` does not ask its recent peers | 1 |

### The two methods of `bench latency`

Ratios of p50 for one kernel, in alternating runs of 3 s on 4 cores of a shared machine:

| Method | Default warm-up | Warm-up of 1 s |
|---|---|---|
| The floor after the kernel | 1.36; 1.45; 1.19; 1.38 | 1.37; 1.46; 1.38 |
| In turns | 1.37; 1.30; 1.38; 1.27 | 1.31; 1.26; 1.22 |
| In turns, with twice the retention | 1.40; 1.34; 1.29; 1.28 | |

I suspected that turns favor the kernel, because its retention then holds half as many records. Doubling the retention shows no such effect.
Turns do favor it with a short warm-up, probably because they double its wall time, so that GC has begun when the measurement starts.

## Fifth review: 5bced26 to 9df7398

The fourth model reviewer had written a2bb395 and some other changes, so a fifth, who had written none of them, checked those without a verdict.

| Change | Verdict |
|---|---|
| A graceful restart counts as a fault until the exit (a2bb395) | The old check was wrong, and the new one is as strict; see below |
| A process's CPU time comes from its exit status (260ff46) | Stricter. It can only add CPU time, and applies to every exit, not only to kills. |
| The handler in `TestHandlerMayLeaveItsThreadLocked` nests its locks (f642f89) | Stricter |
| The scheduler's saturation is a helper of two tests (a2ffbd0) | Equivalent. Both assertions remain. |
| The simulator's network and the protocol's test host ignore `AbandonDial` (7cf015f) | Accepted, since the contract allows it. Only the test on real sockets covers that path. |
| The audit's key client slows down later after an upgrade (9df7398) | Stricter. It adds load, and no check changes. |

At a2bb395, seed 5518773 fails with the old bookkeeping and passes with the new, and its trace has the times given above. The check asked
for an answer from a process that exited 6 ms after the restored one started, which `docs/guarantees.md` does not promise. The new
exemption begins when `Kernel.Err` is set, and the next statement of `tearDown` closes the network, so it excuses no peer that could answer.
Only `couldAnswerInTime` reads it. In 2,000 new seeds from 9,100,001, both forms fail exactly the same seeds:

| Mutation | Failing seeds |
|---|---|
| `Open` does not wait for answers | 81 |
| `Open` asks neither its witnesses nor its recent peers | 40 |

The mutation list now has three entries for G8, which seeds 3, 5 and 7 of `lost-disks` detect. A fourth, which ignored another
incarnation, was left out: seed 2 detected it as an unfinished recovery, which tests no safety check.

## Sixth review: 046b3c9 to 823cd3b

At 046b3c9 the audit reported six calls with attempts on two instances, and its author changed the check. The model reviewer had written
neither the kernel nor the audit.

| Change | Verdict |
|---|---|
| A short handler that a `runtime.Goexit` rolled back may run elsewhere (823cd3b) | The old check was wrong, and the kernel broke no guarantee. The replacement was too broad, and is now narrower. |
| The checker keeps every row time of a process, and the record has each `SIGTERM` (823cd3b) | Equivalent for the last batch of a killed process. No workload, limit or measurement changed. |

All six were short calls in attempt 1. Their process called `Goexit` within 0.6 ms, which rolled back the batch that had received them.
Five are done with one effect, on the second instance. The other was planned to fail, and has none. The package documentation lets a
transaction function run more than once, and `docs/architecture.md` already allowed that before a rejection.

| Calls | Evidence of the rejection |
|---|---|
| Five, whose callee was killed 50 ms later and restarted without their shards | Its final database has a `wrong_shard` run for each. |
| One child, whose callee was shutting down | Inferred. The database no longer has the run, the audit sees no status of a child, and that record has no signal times. A separate program put two calls, a `Shutdown` and a `Goexit` into one batch: in 3 of 3 runs the first call executed and was then rejected as `draining`. |

`TestCallMovesOnlyAfterPossibleRejection` has 5 legitimate histories and 13 violations. The check of 823cd3b accepted 10 of the violations:

| It also accepted | Origin | Now |
|---|---|---|
| A move away from a killed instance that had not restarted, and so could not reject (2 cases) | 823cd3b | A process must have started with the drain, or without the shard, before the move |
| A move before the `Goexit` or the shutdown, and a move with a return (3) | The older comparison with the call's last attempt | Each attempt is compared with the next one on another instance |
| A move of a committed run (2) | Older for a kill | A retry or a `running` status excludes the exemption |
| A lost shard for a call without a shard, and a drain or shutdown for a local call (3) | Older, except for the shutdown | The reason must apply to the call |

The narrowed check finds no violation in four records with 812,839 calls, including the two that had failed. For the child's record,
the missing `SIGTERM` event was added, at the time when the first instance restarted from the same round of signals. Without that
event, the call is still reported.

The audit cannot see batches or rejections, so it requires only that a rejection was possible. A first attempt that failed and
committed no row looks like a rollback, if a `Goexit` follows before the next row and no client sees its status. A second effect is
reported in every case. Conversely, a kill followed by a rejection during the next process's shutdown is legitimate, and would be reported.

## Seventh review: e737365 to 0577cc6

The model reviewer had written none of these changes. The last column's narrower checks are the model reviewer's own.

| Change | Verdict | Now |
|---|---|---|
| `invalid_payload` counts as a rejection | Looser: it excused a damaged request in every run | Only in a run that deploys other request types |
| A lookup may fail with `corrupt` | Looser: it excused that code on intact disks | In the simulator, only after a flipped bit or a damaged file. The testbed still accepts it |
| A lookup may fail with `moved` or `commit_unknown`, and a process may exit with the latter | Accepted. Neither says anything about the call, and the exit still needs a disk error | |
| An instance that "waits for entry" may be forced after any lost disk (c40d918) | Looser: it excused a stall after a single fault, against G9 | Another member must have restarted. The case itself is a second form of the double fault, which `docs/replication.md` lists |
| `overload` measures goodput only after the restart's last handshake (9ffd82b) | Looser: with no window left, the phase passed unmeasured | A window is required. Goodput during the handshakes remains unmeasured |
| Reconnects may take 90 s instead of 60 s (babf068) | Looser, and it applied to 200 senders too | 3 ms per sender and unit of slowdown: 24 s for 200 senders, and still 90 s for 3,000 |
| `overload` settles for 3 s instead of 2 s, also after handshakes, and its senders report each minute | Looser, and accepted. It now requires fresh calls, which it did not | |
| The tests of slow paths allow 4 s of adaptation | Accepted. They also counted a repeated result as throughput | Each call counts once, and the baseline must be positive |
| The background copy's tests of a backup and of `Close` were deleted with the copier | Looser, since the copier has returned (fe1930c) | Both are restored |
| The tests of the pacer, the budget and fairness were deleted | Accepted. Their code was replaced, and its successors have tests. Those of `rawio` and `DenseMap` went with their code | |
| `EditChecker` skips evicted runs, and an adjusted `RunWait` | Accepted. It compares the evicted counts and due times instead. The check is new in this range | |
| A durable sleep counts as handler time | Accepted. Only the latency figure uses it | |
| The simulated operator forces resolutions, and ignores abandoned runs | Accepted. Its state comes from the whole history, and the final check is unchanged. It now also waits for inherited hooks | |
| `takeBackup` refuses a copy within a transaction | Accepted. It discards only a backup whose row count would be ambiguous | |
| Digests per pair of hosts, and pending work | As strict: an unfinished call or hook still fails the report. Pairs that cannot be compared are counted | |
| The decoder's fuzz test allows four refusals | Looser by design, since the codec now refuses lossy input. A value's own encoding must still decode. The test does not check that a refusal's reason applies | |
| A child of another method suspends its parent; an undecodable request waits for the rejection timeout | The behavior changed by design, and both tests assert the new one. The second also requires that there is no effect | |
| `TestCallPinnedToRemovedInstanceFails` pins the call after the removal | Accepted. It reaches the same failure directly, and also checks its code | |
| The retention test uses a call without a key | Stricter. It also checks that a keyed call expires with its key | |
| Five scripts were written again | Equivalent. Only probes differ, and every state and effect is the same | |
| The simulated backlog has no shards | Accepted. Its calls have no routing keys, and its limits are unchanged | |
| The freight test destroys nodes | Stricter. One booking is open during the kills, and the other's disks are deleted | |
| `TestOpenRejectsNewerSchema` opens twice | Accepted. The first attempt renews the checksums after the test's own edit | |
| The root package may link protobuf | Accepted, since Raft needs it | |
| `raft-groups` waits for started nodes, and `failover` repeats its last read for 1 s | Accepted. No assertion on the data changed | |
| The audit lets a shard's old owner run an awaited call (f0186c9) | Needed for 6556ea2. It requires an open run and an idle next owner, but not that this run waits for the call | |

### Raft and SQLite

`internal/replication` was read against the source of Raft 3.7.0: the order of syncs and responses, the commit index that accompanies
configuration changes, snapshots and `ReadIndex`. No mismatch was found. In `pagefile`, the seal of a closed file was one;
`page-checksums.md` describes it.

One gap remains. A damaged batch ends the replication log like a torn one. With other voters that is a rollback, which they repair. A
sole voter loses its later commits, and only a peer's position or a checksum of the database reveals that.

## Eighth review: 0577cc6 to 3b026d0

The model reviewer had written none of these changes. A verdict that names no run was made from the diff.

| Change | Verdict |
|---|---|
| `redrive` checks open holds in the committed result (bcd8e00) | As strict for every hold that takes effect and whose parent reads the result. `redrive_overtakes_compensation` fails this check at seed 1. |
| `redrive` checks a voided key in the committed step (bcd8e00) | As strict for every step that commits, and a retry uses the same key. `redrive_keeps_voided_key` fails this check at seed 1. `redrive_overtakes_abort_hook` fails the final check at seed 5. |
| `BenchmarkMassCancel` stops its clocks after 100 of its calls (f9a6732) | Stricter for the quantiles, which no longer include idle time. Every call must still be cancelled. It is looser for `cancel-all-s`, which is now a lower bound, since an unsampled call can end later. |
| The mutation `second_bootstrap` was removed (ba88ebd) | Looser: nothing now shows that random schedules test `hasEnoughAnswers`. Four scripted tests of `sim/groups` fail with the mutation, which was confirmed. The second guard that is said to hide it was not verified. |
| `invalid_payload` and `corrupt` are accepted only with a cause (154bba0) | Stricter. One damaged machine still excuses `corrupt` on every instance for the rest of the run. |
| A forced continuation needs another member's restart (154bba0) | Stricter, since it only adds a condition. A member's own report that it "waits for entry" counts as a restart, so a wrong wait of an intact member is still excused after a lost disk. |
| `overload` requires a window, and scales the reconnect limit (154bba0) | Stricter: 24 s for 200 senders. It is unchanged at 90 s for 3,000, which is still looser than the original 60 s. |
| Throughput counts each call once, and needs a positive baseline (154bba0) | Stricter on slow paths. The baseline is counted in the same way. |

## Ninth review: b70e4a4 to 9bbe9cc

The model reviewer had written none of these changes. A verdict that names no run was made from the diff. `testbed-figures.md` has the histories that the corrected figures still hid.

| Change | Verdict |
|---|---|
| A lost effect may be missing from a recovery's report if its caller has an unaccounted period (30b530d) | Stricter than before, but too broad: any period excused any effect. It must now contain the effect's time and count it (171716c). That failed seed 171 of `lost-disks`, which was a fault of the library; see `recovery.md`. 1,200 seeds pass with the fix |
| Inserted `Do` steps and children moved behind a replayed step, and `deploys` declares its added step (c1825ba) | Accepted. The behavior changed by design, and five new cases require the suspension. Random seeds no longer cover an undeclared addition that resolves itself |
| A schedule's outage is a process that does not start (3963b33) | As strict: the same ticks are expected, and the removal has its own case |
| Payloads are converted through the envelope (3963b33) | Stricter. Both formats must agree, and the public codec must still refuse |
| Two scripts wait 60 s for a demotion; `raft-groups` draws its timeouts (27d44ab) | Accepted. The default changed by design, and no assertion did. `killNode` still spares every host of `raft-groups` while a log is lost |
| `restart-proof` kills no host without a proof while a log is lost (980d87b) | Accepted. That is the documented double fault, and hosts with a proof are still killed. The scenario therefore says nothing about that fault; `lost-machines` does |
| `lost-machines` repeats `ForceInstance` up to five times (ebf1acb) | Stricter. Its error used to be ignored, and the fifth now fails the seed. A lost majority needs a flipped bit on a survivor, though not one in the instance that waits |
| The workload repeats its first transaction after `ErrCommitUnknown` (ebf1acb) | Accepted. That error is documented, and any other still ends the process |
| A crash marker excuses a late hook only in its own process (ebf1acb) | Stricter. It still excuses every call that such a process overlaps |
| The canary check asks every node's probe (9ea4d51) | Looser than its first form, and accepted: one unready node stops a rollout. The status is read a round trip after an exit, which no real client can beat |
| `operator` lists and starts nodes again after `ErrReplicasNeeded`, up to three times | Looser than its first form, for liveness only. A disk is still deleted only after a nil result, and the check of the copies is unchanged |
| Simulated processes on `Open` ignore `ErrReplicasNeeded`; `failover` does under overlapping faults | Accepted, since their disks stay. A needless refusal on `Open` would go unnoticed by random seeds |
| The heartbeats of nodes stop after 90 s of idle time instead of 30 s | Stricter: more is simulated |
| The audit's deposed leader may act for 10 s, or during any fault of its node but a partition (451d4a7) | Stricter, since there was no limit. It is five times the documented 2 s, and a full disk excuses it too |
| The audit expects ticks throughout the load (451d4a7) | Stricter. A run with a clock step keeps the old check |
| A failing compensation is counted once (535fb49) | Stricter in the count. It no longer says which side counts |
| `≥ N` on the status page; 422 for a conflict; changed texts of errors and advice | Accepted. Each asserts the new behavior exactly |
| A large commit must sync, and a small one must not (cbe28a6) | Accepted. The checks of invisibility are unchanged |
| A single copy has a `PATH.replicas` directory without a log | Equivalent |
| Tests and workloads use `WithOptionalRoutingKey`; two tests set `replicas: 1` | Accepted. They keep their earlier work, and other tests cover the new defaults |
| A test waits for `/readyz`, and two expect or avoid `ErrReplicasNeeded` | Accepted. Readiness and `Shutdown` changed by design |
| The test of an operation inside a `View` fails a write instead of damaging a page | Accepted. It covers the same wait, with `Update` instead of `View` as the inner operation |
| The test of the goodput was replaced | Accepted, for the new definition. A collapse after the overload's interval is no longer in the ratio, but is in `all_p99_ms` |
| The audit accepts a `recover` that fails with unaccounted periods | Accepted. Each period's peer must have lost a disk or run b70e4a4, though at any time of the run |
| The audit upgrades from b70e4a4, and no longer builds earlier releases or their programs (da46c94) | Looser for those releases, whose databases only the fixtures now cover. Stricter for ticks during an upgrade |
| The scripts of a fork set `SingleCopyNodes` (9bb30d5) | Accepted. A sole voter no longer leads unconfirmed, and a new test requires that |
| The mutations whose text changed | All keep their names. They were not run for this review |

The model reviewer changed five tests, which nobody else has checked. `recoverNode` and the test of a restored service require `ErrUnaccounted` exactly if the report has a period,
and two loops over `RecoverInstance` end at that error too.
`TestDamagedReplicaOfNodeReturnsErrMoved` selects its instance by name, because another one could run on the first node after the restart.

## Tenth review: the rest, up to 6299493

The model reviewer had written none of these changes. A verdict that names no run was made from the diff.

| Change | Verdict |
|---|---|
| The testbed's `lost-machines` unlists its two destroyed nodes after 5 s (9702849) | Looser, because the product changed. b70e4a4 replaced a silent voter after 10 s; the design now waits 5 minutes. Within that time the unchanged scenario destroys or rolls back all three disks of some instances, which its author measured as 322 to 416 lost commits. G9 does not cover that. The delay cannot be much longer, since the next fault follows after 24 s. The scenario no longer shows a repair while a dead node stays listed |
| "No node ran N instances" is `instances_stopped` instead of a violation of G8 (eda1855) | Accepted. It still fails the run |
| `raft-groups` skips a rollback if the follower has joined a group since (ab0f2b0) | Too broad: that is a double fault, which may need an operator but must lose no commit. The rollback now happens, and only `force` is allowed |
| The upgrade from protocol 1 sleeps 1 s before it kills the leader (ab0f2b0) | It now waits only until no replica has a joint configuration and all are current voters. Two crashes before that still stop commits until the leader returns |
| The test of a promotion empties its node a second time (ab0f2b0) | Accepted. A crash no longer forgets the start, which a new test requires, and no assertion changed |
| `raft-groups` joins a group once its instance has committed (9bb30d5) | Accepted. It models the record, so only whole nodes test that decision |
| Nodes of `signals`, `redrive` and `callkerneltest` ignore `ErrReplicasNeeded` (c3e8fea) | Accepted, since their disks stay. In seed 1000016 of `signals` at 6299493 the error was right: a running node had been demoted with a full disk. A needless refusal would go unnoticed there, but not in `operator`, or in `failover` without overlapping faults |
| The audit accepts a rejection by the successor of a crashed process (d3c5d00) | Accepted. It needs the last batch, a restart, a remote call and a later process's shutdown, and three cases vary those |
| Four tests match longer texts of problems, and one waits for the advice to force (be4ac43, f1255ad) | Accepted. The last no longer says why the replica waits, which depends on its proof |
| `isolated_leader_keeps_its_instances` mutates `checkLinks` (be4ac43) | Equivalent: it disables the same decision. It was not run for this review |

The model reviewer changed four checks, which nobody else has reviewed. `open-seeds.md` describes three: the rows after a lost majority, the bound of retained entries, and idleness.
The audit's final drain passes `--abandon-failed`, which is the former behavior.

## The deadline of the bound of retained entries

This change has no second model reviewer. The check read the retained bytes once, 2 s after the replicas were equal. A database's sync can be later than that start,
and a follower trims only at the next periodic heartbeat, which a quiescent leader sends once per election timeout. The bound in bytes is unchanged. A node may now exceed it
until one election timeout and one heartbeat interval after its latest sync that advanced a database. Any other node fails at once, as `TestOnlyUnsyncedEntriesMayBeRetained` shows.
The trace hashes of 100 seeds each of `raft-groups` and `restart-proof` are unchanged.

## Review of the last changes before b0ef0d7

| Change | Verdict of a reader who did not write it |
|---|---|
| `checkLostMajority` reads every database, and a leaderless instance from its last process's files | Stricter for the other instances. For the leaderless one it shows that the rows existed, not that a surviving disk has them |
| The bound on retained entries adds 160 bytes per unsynced entry, and applies one heartbeat round after the latest sync | Looser by at most that round. It still fails for entries that are never trimmed |
| `operator`'s power loss lasts while another holder has no power | Right, since G11 covers crashed processes only |
| `TestNodeThatHasLeftNoLongerVotes` drops the node from DNS first | **Looser.** Its old form is the 10 s in which a node that DNS still lists keeps its vote. Demoting it at once failed G11 in 26 of 15,000 seeds |
| `lost-machines` removes a destroyed node's line after 5 s | **Looser.** The old schedule takes three disks of an instance within 32 s, and lost 322 to 416 commits once replacement waited 5 minutes. Replacing within its 24 s would copy databases in every partition of 30 s |
| `lost-machines` has its old schedule again (3b27e0b) | As strict as before the previous row |
| The batch delay may take 400 batches to decay instead of 200, within 1 µs (ebbeb3e) | **Looser.** The delay is now smoothed over a second |
| Two tests of broken links were replaced (91757e5) | **Partly looser.** The bound for 40 paused links at ten times the timeout is gone |
| The simulator rotates logs every second (e11bca5) | The same bounds, but the default of 5 s is not simulated |
| `TestInitAfterRestartWithPartialDNSCreatesNothing` allows a third copy of an instance that has kept two (53a9cef) | Right, and as strict for its purpose: with an `InitService` that creates one missing instance, both forms failed 3 of 3 runs. Neither saw a group formed over an existing replica, or after the last poll, so the test now also requires that no node logs a formation after the restart |

## Summaries of keyed calls

| Change | Verdict of its author, confirmed by a second model reviewer |
|---|---|
| Under `--retention`, the audit accepts `IsRequestExpired` for a call with an idempotency key | **Looser,** as the new behaviour requires. Its id, state and response are still compared |
| The store's key model varies byte 15 of a digest instead of byte 31 | As strict. Only 16 bytes are stored |
| `retention` has three nodes per service, and its kills take all three | Stricter. It ran with one copy. It now needs a single host |

The model reviewer adds that the audit does not check whether the request expired early. `TestSummaryReplacesKeyedCallUntilItsKeyExpires` does, and without `--retention` the audit is unchanged.

## Failovers on several hosts

On several hosts, `failover_max_seconds` charged a fault with the calls of every instance of its node's service, and
`failover_with_majority_max_seconds` and `stalled_share` counted every node of the service toward a majority. So "while a majority remains" excluded nothing in a
service of 60 nodes. **Looser:** both now use the three nodes on which the library places a listed instance, until one of those has been down long enough to be
replaced. A majority among the targets of a partition no longer counts, and a kill without a length interrupts its node's time. `failover_max_seconds` still
includes the waits without a majority. Runs on one host are unchanged, except that a kill without a length interrupts a node that has no recorded process.
`TestSeveralHostsJudgeAnInstanceByItsPlacedNodes` has the cases.

A second model reviewer's verdict: **looser, and right for G11,** which concerns the instance's own nodes. No check of a call's outcome has changed. But `failover_max_seconds` is
looser too, since it no longer measures an instance during a fault of a node outside its three. The placement is predicted, and nothing compares it with the disks.
Figures from before and after 15337ac are therefore not comparable.

## The refusal of `RecoverInstance` in a second deployment

`TestCallerLeavesFencedDeploymentWhenOriginalReturns` expected that refusal as soon as the caller had reached the original nodes. After unrelated changes, a restarted caller reached them in 0.57 s, before
the tested node had dialed them at all, so it could not know. The test now first waits up to 2 s until all three mistaken nodes report their isolation. The bound on the caller is unchanged.

A second model reviewer's verdict: **looser by up to 2 s, and right.** A node can refuse only once it has found the other deployment. The test now also requires the isolation of
all three nodes. Until then `RecoverInstance` is accepted, even if a caller has already returned to the original nodes.

## Other checks that changed after 47ec827

| Change | Verdict of a reader who did not write it |
|---|---|
| The simulated operator waits for a node before the first `init` (613d349) | As strict. It only adds an `init` that was skipped, and the first start keeps its bound of a minute, which includes that wait |
| `TestDrainFollowsCapacityOfCallers` requires 70% utilization instead of 80% (f81f2e4) | **Looser,** in the commit that changed the pacer. It now measures 77%, 86% and 100%, so the first case would fail the old bound. The test is new in 5a7fc75 |
| `TestVaryingDelayPacesBacklogOnlyBesideFreshCalls` was removed (5a7fc75) | **Not equivalent.** It required a minimal rate under jitter, and `TestJitterDoesNotSlowDrainOfFewCallers` requires the opposite, as the new design intends. `TestDrainIsNotPacedWithoutFreshCalls` covers its second half |
| A Raft group's `Open` may fail only with a disk error of that `Open` (72ac9e8); merged records are compared whole; submissions are repeated with another type | Stricter |

## A damaged part file is a damaged log

`lost-machines` lets its operator force an instance only after a double fault: a member has lost its log, and another has restarted. Damage counted as a lost log only in a `log-` file,
although a part file holds the data of log entries. It now counts there too (seed 12204060 in [open-seeds.md](open-seeds.md)). The history after the `force` is still checked without any excuse for a loss.

A second model reviewer's verdict: **looser, and right, but not as strict as it can be.** In that seed, two voters restart without a proof at entry 50 and wait for entry 51. Its only holder
reads the damaged part and discards its replica, which is the limit of G9. The seed fails with the old check, and passes with the new one after one `force`.

The check permits a `force` after damage to any part file, although the node keeps its replica if that part is already applied or abandoned. As with a `log-` file, it also counts a restart that
has a proof, and covers every instance without a leader. It can thus hide a stall with another cause, but no lost commit. Seeds 12204000 to 12204999 damaged 39 part files. The check permitted a `force`
after 9 of them, and one needed it. A stricter variant, which also requires the status "The data on NODE is lost" for the damaged member, passed all 1,000 seeds. It is not committed, since only that one seed exercises it.

## Two documented limits that the scenarios did not know

Both are in [open-seeds.md](open-seeds.md).

- `raft-groups` skips the loss of a log while another node without a restart proof is shutting down (seed 13477426). It assumed that a shutdown takes at most a second. `causeDoubleFault` still injects that combination, with an operator.
- In `operator`, a node that gets SIGTERM while its own DNS answer omits it counts as unavailable for G11, if the service has no spare (seed 13012228). That lasts until the procedure's end, and the bound is meanwhile 5 s instead of 2 s.

A second model reviewer's verdict: **both looser, and right.** Each seed fails at 29d4966 and passes at 35b9d04. Neither change excuses a lost commit.

- In the first, node c shuts down from 8.5 s to 13.0 s, and b is destroyed at 10.8 s. That is the first limit of G9. The loss is now skipped, so the passing seed does not show that
  this history loses no commit. `causeDoubleFault` cuts the power instead of shutting down, so the combination is not quite the same. Injecting the loss and permitting `force` would be stricter.
- In the second, trucks-4 and trucks-6 run, but the voters are trucks-5 and trucks-6. That is the second limit of G9. It is a real cost of the design: one wrong DNS answer during a SIGTERM
  takes a vote at once, and two running nodes of three can then commit nothing. The exemption is decided from the scenario's own state, and applies even if the node keeps its vote.

## Eight parallel tests under the race detector

`TestLateReloadOfTheDirectoryMovesNoInstanceInCircles` failed once under the race detector. Eight kernels took over 10 s to load, so their nodes avoided those instances for 3 minutes, as designed,
and no even placement followed within 90 s. In a run of that package alone, its 32 parallel tests waited 2,231 s for mutexes, at least 60% of it for that of the SQLite driver's allocator.
With `-parallel 8` the package takes as long, 63 s against 62 s, and that test 6.6 s instead of 22 s. CI now uses that. No test or bound has changed.

A second model reviewer's verdict, from the diff: **right, with less load.** No assertion has changed, and the 3 minutes are [documented](../docs/nodes.md). The mutex is shared by all kernels of a process,
so the contention between 32 tests does not occur in a deployment, although one node's instances do share it. The race detector now sees fewer schedules with starved goroutines. The timings were not repeated.
`make race` lacked `-parallel 8`, and has it now.

## The key retention of an instance that moves

`audit --retention 1s --duration 120s --seed 1` reported that 13 of 3,560 probes found a batch of idempotency keys expired early. The audit gives its nodes different values of
`IdempotencyKeyRetention`, and compared a batch's age with the value of the node that probed it. A key's expiry is set when it is stored, and each of the 13 batches had been stored by a node with a
shorter value, before its instance moved. The audit now uses the value of the storing node, by which none of the 3,560 was early. That is **looser** after a move to a node with a longer value, and
stricter after a move to one with a shorter value, as in 436 of those probes. The changed audit passes with the same arguments.

A second model reviewer's verdict: right. The promise is made when the key is stored, and the batch records that value in the same transaction as its keys.

## A clone that is noticed after the loss of a log

`raft-groups` and `restart-proof` permit an operator if a host that was cloned reports its clone while another node's lost log is not yet repaired (seed 14508874 in [open-seeds.md](open-seeds.md)).
That replica starts again without a proof. No commit may be lost.

A second model reviewer's verdict: **looser, and right.** The seed fails at 35b9d04, and passes with only f7be1f8 added, after one `force`. The clone of a stops at 11.5 s, b is destroyed at 12.6 s, and a learns
of the later start at 13.1 s. The clone may have acknowledged entries that a lacks, so a must not vote on its own log. The scenario forces only after 30 s without convergence, and still permits no lost commit.

The exemption relies on the library's own warning, and `wasCloned` is never reset. A false warning on a host that was cloned earlier would thus be excused during a loss. The limit of G9
now mentions that a running replica loses its confirmation in this way.

## Three errors of the audit

A second model reviewer's verdict, from the diffs: right. Extra attempts still need an interruption, and every second between two ticks or before the last client call still needs its tick.

| Failure | Cause | Change |
|---|---|---|
| `--upgrade-from ef0ba57`: 1 of 4,807 calls had five attempts with a `MaxAttempts` of 4 | A leader was paused in attempt 2. Its successor ran attempts 2 to 4, and the first leader wrote its event after those. The check compared only the first and the last event, which came from one process | It looks for an interruption between the first event and any later one. **Looser** only for that order, since the same events passed in order of time. The record passes. `TestExtraAttemptRequiresInterruption` |
| `--topology replicated`: 7 of 363 seconds had no tick | The check took the last call as the end of the load. Handlers made child calls for 17 s after that end, in processes that declare no schedule. Every second up to the end had one tick | The last call of a client ends the period. **Looser** only after the load. The record passes. `TestTicksAreRequiredUntilLastClientCall` |
| `released_programs.sh`: the new freight example never answered | The script waited for the killed supervisor, but not for its nodes. That run kept no logs. In 2 of 32 repetitions of the step under load, a new node exited with `database_locked`, with the same symptom. The program of b70e4a4 does the same if an old node exits late | It waits until the nodes have exited. No assertion has changed |

In the same run, `--dns` failed because it never exercised "a kernel answers no read or write that begins after its successor's first commit". That topology has no partitions, and both pauses
of a single node hit one that ran no instance. Two other topologies made 49 observations of it without a violation. The schedule is unchanged.

## Checks that changed after 0579392

A model reviewer who had written none of them read every change to an existing test, scenario, mutation and reproduction. The verdicts are from the diffs.
An asterisk marks a change that its author had not declared.

| Change | Verdict |
|---|---|
| `Shutdown` of a voter that DNS lists returns `ErrReplicasNeeded`, in three tests | As strict. The old result was the bug, the new one is exact, and one test also counts the copies |
| `failover` accepts that error without a spare node, and the operator of `operator` then unpublishes the node | Accepted. It needs DNS and no spare, and a disk is still deleted only after nil |
| `shutdown_ignores_needed_copies` drops two rules instead of one | **Looser.** No mutation shows that the rule about the number of copies is needed beside the rule about voters |
| A first shard claim waits for an instance that nobody has met (`TestFirstClaimWaitsForInstanceThatNobodyHasMet`, the table of `handoff`, `startShardMove`) | Stricter. The old expectation was the bug |
| Tests, the simulator, the testbed and the audit call `DrainAndAbandonFailedCalls` | Equivalent, since that is the former `Drain`. Only scripted tests cover the new refusal; no random seed does |
| An added step before an unreplayed one suspends its run, and a fresh run does not release it (`step_deploy_test.go`) | Stricter for repeated effects. The first test no longer inserts a child before a saved one; the second has that case |
| `TestChildThatSameExecutableOmitsIsNoRename` expects done instead of suspended | Looser, and since reverted to `TestChildThatReplacesSavedOneWithoutDeployIsReported` |
| Four mutations of deploys patch other lines | Equivalent. Each still disables the rule that it names |
| `TestIdenticalPostFollowsDeclaredChanges` omits a duplicate member from its first post | As strict. Accepting that member was the bug |
| `TestKeyWithoutClientTakesEffectOnce` imitates b70e4a4 with a label | Same assertions. The input is now an internal marker, and no longer what that release submits |
| The decoder's fuzz test accepts the reason "has null" | Too broad: any document passed with it. The document must now contain `null` |
| `kerneltest.Node.Start` forces a node's very first start | Accepted. `Cluster.Start`, every later start and the three tests of the unconfirmed mode do not force |
| Three tests, two helpers and `shards/shard-has-two-owners` force `init` while a listed peer is down | As strict. They need an active database in order to reach what they check, and had one before |
| `TestDeploymentWithFewFencedInstancesKeepsServing` starts its caller later | As strict. It needs a caller that knows few instances, and now derives an unknown one from the ranking |
| Three tests in which a substitute confirmed a new database expect a wait | Stricter. The old expectation was the bug |
| `TestSubmitWaitsUntilNewDatabaseIsConfirmed` has no `instances`; `TestWaitErrorNamesMissingWitness` calls before `Start` | Same assertions, apart from the error's text. A service with `instances` no longer reaches that state |
| `TestForcedRecoveryWithoutPeersGetsLateResult` first expects a refusal | Stricter |
| A key survives a restart with a later wall clock | Stricter. It must still expire once both clocks have advanced |
| `TestDeletedFileStopsWriter` fails the next commit, instead of maintenance a second later | Stricter |
| `TestDamageInViewStopsLeader` damages the file after it is opened | As strict. A start now verifies the file, so earlier damage would never reach the `View` |
| \* The simulator's `WaitUntil` polls at least every 10 minutes | Equivalent. No timeout changed |
| \* The browser resolves `127.0.0.*`; the `history` harness lost its unused client; test doubles follow new interfaces | No check changed |
| Wire version 5 and format 7 in two tests | Equivalent |
| The liveness check of a healed subset forces its unconfirmed members | **Looser,** as G2 now is: a single copy without a restart proof waits for its peers. It also hid a wait after a mere crash. The member must now be new or have lost power |
| Five tests and `restoreInPartition` force a rolled-back database | As strict. They need it to run undetected, as it did before |
| `TestFirstLinkToAnotherDeploymentCarriesNoCall` gets its addresses from `LookupHost` | Equivalent |
| `TestSurvivingEffectsBelongToOnePath` accepts a suspension after a re-drive has reached a `carrierNode` | Accepted. That node is new, its result really changes, and the effects are still checked |
| \* `calls/stalled-handshakes-block-peers` forces `init`, and ignores an error of a submission | As strict. Every call must still arrive within 10 s |
| \* `TestBodyThatItsTypeCannotHoldIsRefused` lost the accepted inputs `2.50e7` and `null` for a number | The first is restored. The second is now refused on purpose |
| \* `TestTimeArgumentComparesWithEveryStoredLayout` no longer requires that a scanned time equals its own row | **Looser.** That part of the fix was reverted, and [remains open](bugs/time-equality-misses-current-timestamp.md) |
| `empty-hook-makes-redrive-charge-twice` returns `ErrEffectKept` from its hook | Same assertion, and it follows the new advice as it did the old. A hook that undoes nothing and returns nil still makes a re-drive charge twice |
| Two reproductions about retirement force `init`; `wrong-backup-displaces-right-one` lets the node refuse the wrong file | As strict. Their expected results are unchanged |
| `late-service-confirms-empty-database` waits 8 s before the volumes are lost | **Looser.** The bug remains for a loss in the first seconds after a service is added |

The model reviewer's own changes are below and in [flaky tests](flaky-tests.md).

## Restoring the loosened safety checks

The checks that had been loosened up to 0579392 were tried again. One hid a bug: [a discarded replica could not be forced](bugs/discarded-replica-cannot-be-forced.md).

| Loosened check | Now |
|---|---|
| No loss during a shutdown without a proof (35b9d04) | **Restored.** The loss is injected, and permits `force` but no lost commit. No seed of 5,000 reached it, so `TestLossDuringShutdownWithoutProofKeepsEveryCommit` has 60 timings, and reads the disks after a power loss |
| A leaderless instance was read from the destroyed machine's files (d8e3ffc) | **Removed,** with the whole exemption. Every run must reach the full final check on the surviving disks |
| A node that shuts down with a partial DNS answer counts as unavailable (35b9d04) | **Removed,** since the node now keeps its vote. No stall in 2,500 seeds of `operator`, of which about 1 in 250 has the case |
| No kill while a log is lost (980d87b) | **Restored.** A kill with a proof happens in both scenarios, and permits no operator. One in four without a proof happens, and permits `force`: 159 in 5,000 seeds, without a lost commit |
| `force` after damage to any part file (cd43007) | **Narrowed.** The damaged member's log must be reported as lost |
| A member's "waits for entry" counts as a restart (154bba0) | **Narrowed.** It must have restarted. 1,000 seeds of `lost-machines` passed without this exemption and the previous one. Both stay, since the double fault is real: without its equivalent, 1 of 3,000 seeds of the Raft groups failed, in which the only holder of an entry was rolled back just after another node's power loss |
| `corrupt` lookups (154bba0) | **Narrowed** to the damaged node, in the simulator and the testbed |
| Dropped mutations (ba88ebd) | **Restored** with scripted tests: `second_bootstrap`, `disable_cancel_is_not_saved` and `failed_sync_is_a_rollback`. `TestEmptyMajorityDoesNotFormSecondGroup` no longer detects the first; `TestFirstStartWaitsForEveryReplica` does |
| `TestNodeThatHasLeftNoLongerVotes` first drops the node from DNS (4a633ff) | **The bug is fixed.** The old test now gets `ErrReplicasNeeded`, and so deletes no disk. `TestShutdownOfDiscoveredVoterReportsItsDiskAsNeeded` requires that |
| A second deployment gets 2 s to see the first (0693012) | Kept. Without the wait, 3 of 60 seeds asked a node that had not seen it yet. It refused only because it did not lead the instance |
| `wasCloned` is never reset (f7be1f8) | Kept. 5 of 59 warnings on cloned hosts came from a process that started after the clone had ended, so the flag cannot end with the process. It permits no lost commit |
| The upgrade from protocol 1 waits for the end of a joint configuration; a rollback after a join permits `force` (ab0f2b0, 7fbb0ed) | Kept, from reading. Raft needs both majorities, and the rollback permits no lost commit |
| `ErrReplicasNeeded` is ignored where the disk stays (7158fcd, c3e8fea) | **Replaced.** Ignoring it was partly right, since a refusal is correct while another node catches up. Every scenario now fails on one if the service's other nodes ran throughout without a fault, and are ready. A node that always refuses fails seed 1 of `signals`. `operator` also ignored every other error of `Shutdown`, and no longer does. A refusal beside a stopped or unready node is still accepted: 892 in 500 seeds of `operator` |
| The audit's exemptions for extra attempts, ticks, key retention and a second instance (c391fe0, 1980d85, d3c5d00) | Kept on the reviews above, and not run again. The old checks demanded what the documents do not promise |
| The audit's exemptions for an old shard owner, a deposed leader and a failed `recover` (f0186c9, 451d4a7) | **Narrowed.** The old owner needs a chain of waits from one of its keyed runs to the call. A deposed leader gets the documented 2 s instead of 10 s, and more only under a fault that pauses it. `recover` may fail only if the backup has no result of a call that the peer ran after its own loss. Seed 1 of each topology passed on a busy machine. An earlier `failover` run at a third of the load had no violation, but never filled a disk |
| The exemptions of `lost-disks` (68b0837 and later) | Kept, and not run again. They are the limit of G8 |

Three later changes were also reviewed by a model that had not written them. `TestNodeThatCannotReadTheFormatStopsTheRollout` now waits for each
node's report, and `recovery/wrong-backup-displaces-right-one` accepts a refused start. Both are as strict. `TestDestroyedHostsAreReplacedOrLeftOutOfTheCheck`
waited for a confirmed call before its kill, which avoided a stall. It was restored with the fix of `bugs/first-claim-waits-for-own-node.md`.

These timing and scale checks are still loosened:

| Check | Promise |
|---|---|
| Retained entries get 160 more bytes each, and one more election timeout (7fbb0ed, aeb294b) | Bounded memory |
| 3,000 senders reconnect in 90 s instead of 60 s, and queues settle in 3 s instead of 2 s (9ffd82b, babf068) | Returning senders do not swamp a service |
| No bound for greetings on 40 paused links (91757e5) | The same |
| A drain uses 70% of the capacity instead of 80% (f81f2e4) | None |
| Failover figures count only three predicted nodes (15337ac); `failover` keeps the default slice size | G11 |
| The start timeout grows with the nodes, and 1,000 callers are 20 services (6754787); fleets get a warm-up and 30 s to drain (a9bb7d9, 55849fd) | Scale, and G2 for the drain |
| The batch delay decays in 400 batches instead of 200 (ebbeb3e) | None |

## Checks that changed after 67f59bd

A model reviewer who had written none of them read the diffs up to 4d20564. An asterisk marks a change that its author had not declared.

| Change | Verdict |
|---|---|
| `TestNoNodeRunsMoreThanItsShare` accepts up to 10 nodes for an instance | Looser than the new spares need. Now 9, which is three in each zone |
| Six tests advance both clocks, instead of the wall clock alone | As strict. That a step ended a retention was the bug |
| `TestBodyThatItsTypeCannotHoldIsRefused` refuses a short array; `TestDestroyedHostsAreReplacedOrLeftOutOfTheCheck` lost its wait | Stricter |
| `old-fingerprint-false-conflict` accepts `commit_unknown` as a precondition | As strict. Its verdict is unchanged |
| `shard-move-undone-before-format-7` and `key-repeats-after-instance-removal` follow the advice of a new refusal | As strict. Without the refusal they take their old path, and the second also requires the first result |
| `TestDamagedWALIsRefusedUntilAdopted` also erases the parity | As strict. Another test requires the repair of the old input |
| Two tests and `workload.New` use `Migrate` on an unconfirmed database | Same assertions |
| An abandoned run of a retired channel may lack its sequence in `Received` | **Looser,** by exactly what the fix removes. A live channel has no exemption |
| The simulated operator keeps resolving while an inherited call is open | No check changed |
| `ForceDrain`, `DrainAndAbandonKeys` and `--abandon-keys` in the simulator, the testbed, the audit, a fixture and two controls | Equivalent. No random seed meets the new refusal |
| `partial-restore-of-listed-instances` starts the restored node first | **Looser** by itself. The other order is a bug, with its own script `restored-instance-starts-last` |
| The mutations `call_in_doubt_is_sent_again` and `child_misses_evicted_parent` patch other text | Equivalent |
| `TestTimeComparisonSelectsTheSameRowsAsANumber` checks equalities on one layout only; `TestClockOfRestartedCallerExpiresNoRunningCallEarly` is replaced by its opposite | **Looser.** Both fixes were undone, and their scripts are expected failures again |
| `TestTimeComparisonHasTheQueryPlanOfAString` replaces the search for `SCAN` | Stricter. It covers every condition |
| Three cases of `step_handled_errors_test.go` expect a retry, and a plain error in `paths` no longer joins handled ones | **Looser.** Those fixes were undone. `returned-handled-error-charges-twice` and `outside-fallback-charges-twice` show the bugs |
| \* The generator of `paths` has five more kinds of node, so each seed is another program | Stricter. The new kinds avoid two cases: a `Select` that abandons a child, and a handled error, each while another error is collected |
| \* `callkerneltest` rolls batches back in a quarter of its seeds | Stricter |
| \* `operator` and `lost-machines` share their code with two new scenarios; tests follow new signatures | Equivalent |
| `docs/guarantees.md`: two limits of G8 are narrower, and saturated hosts are a known issue of G11 instead of an assumption | Stronger |
| \* `docs/guarantees.md`: `ErrCommitUnknown` also follows a context that ends while another function blocks the commit | **Weaker:** one more case has no definite outcome. It is no wrong answer |

The model reviewer's own changes are in the previous section, in [flaky tests](flaky-tests.md) and in [untested fixes](untested-fixes.md).

Three changes of that model reviewer were read by a model that had not written them.

| Change | Verdict |
|---|---|
| `overload` saturates the restarted callee again if its drain left no 5 s to measure (86b1bd96) | As strict. The limit is the same, and the former result was an error of the scenario |
| A confirmed `Update` of the workload counts as a commit for G11 (86b1bd96) | **Looser** for a long queue, and right: G11 bounds the time without a commit. The probe itself now has 10 s |
| The simulated operator uses the replicas that a node lists during its `Shutdown` | Accepted, since it changes no check. [Flaky tests](flaky-tests.md) says why that `Shutdown` of `lost-machines` seed 343 waited |

## Two HTTP tests that were made serial

A model that had not written b16a9626 ran the tests of its parent under the race detector, 32 at once on a busy machine, and printed the cause of each 503.
Every unexpected one was a timeout of 5 or 15 s, which is the right answer. The system is not at fault, and the commit changed no assertion.

| Test | Cause | Verdict |
|---|---|---|
| `TestOversizedQueryResponseDoesNotBlameTheRequest` | Not its payload. `OpenNode` returns before the instance runs, and that start took the query's 5 s, in 4 of 4 runs | The commit hid a missing wait. Every test now waits for its instances, and this one is parallel again |
| `TestRepetitionThatANewFieldTakesBeyondTheLimitFindsItsKey` | The same, and its 2 MiB: with the wait, it still got 503 in 1 of 3 runs on four cores | Accepted. It stays serial |
| `TestQueryThatOnlyItsOwnerRefusesCanBeRepeated` | It passed on the 503 of that timeout | Stricter now: it requires the owner's code |

On four cores, 3, 20 and 20 tests failed without the wait, and only that one with it.

## Changes that the model tester `pairs` read

It had written none of them, and judged from the diffs.

| Change | Verdict |
|---|---|
| `hung-migration-keeps-instance` uses a second executable (3b8821e1) | **Looser.** The original input still fails, and is now [its own case](bugs/hung-migration-of-one-executable-keeps-instance.md) |
| `large-queries-exhaust-memory` stops at the limit (b9259fb0) | As strict. Peak RSS is monotonic, and a pass still requires all 64 replies |
| Two HTTP tests run serially (b16a9626) | The same assertions, with less contention. One stays serial, although the message of 7cf01cfd says that both are parallel |
| HTTP tests wait for their instances (7cf01cfd) | **Slightly narrower:** none sends a request before the instance runs. Accepted, since 503 is right there |
| `TestQueryThatOnlyItsOwnerRefusesCanBeRepeated` requires the owner's code (7cf01cfd) | Stricter |
| The new `TestStoppedNodeAsksForRepetition` (7cf01cfd) | Stricter, but it covers only `Shutdown`, and the removed branch of the handler was for a stop with any cause |
| `docs/guarantees.md`: `ErrCommitUnknown` after a blocked disk (b617c8fe) | **Weaker**, and no wrong answer. Any commit that lasts 2 s beyond its context qualifies, also a slow one on a single copy |
| `failOver` is extracted in `stalled_commit_test.go` (622e5ab7) | As strict |

## Second reading of the restored safety checks

A model that had written none of them read the replacements of 10b66906, e7d96e45, ec9e4091 and 86b1bd96. Only the first row has a run.

| Check | Verdict | Still excused |
|---|---|---|
| `ErrReplicasNeeded` from `Shutdown` | Stricter than at 0579392, and **not as strict** as failing on every refusal, which would be wrong. With a node that always refuses, these many of seeds 1 to 20 failed: `signals` 7, `redrive` 6, `failover` 4, `operator` 11, `rollouts` 13, `lost-machines` 2 | Any refusal within 5 s of a fault on a node of the service, or beside a stopped, restarted or unready one. That was 508 refusals in those runs. Readiness is the library's own answer, so a bug in both would pass. A node from DNS without a spare, by design. `callkerneltest`, the testbed and the audit accept every refusal. The mutation list has no entry for this check |
| The audit's old shard owner | Stricter, since it only adds a condition | The waiting run may have a routing key of another shard. A planned child counts as awaited while its parent is open |
| The audit's deposed leader | As strict as the documents: 2 s. `overload` stops its process for four fifths of the time, and is no longer excused | The whole of a `pause`, `long_pause`, `majority_pause`, `clone` or `rollback` on that node, and 2 s more. The last two stop the process only while its disk is copied |
| The audit's failed `recover` | Stricter. The peer's loss must have happened, and a kept result of a later call refutes it | The reported period is not compared with the time of that loss. After a start on an empty disk, any earlier loss of the peer suffices |
| A loss during a shutdown, and a kill while a log is lost | Stricter. Both faults happen, and permit no lost commit | `force` for the rest of that seed, whatever causes a later stall. Three of four kills without a proof are omitted |
| The rows of a leaderless instance; a node with a partial DNS answer | As strict as before they were loosened. Both exemptions are gone | Nothing |
| `force` after a damaged part file, or "waits for entry" | Stricter, since each only adds a condition | Both conditions read the library's own problem text. A restart at any earlier time of the seed counts |
| `corrupt` lookups | Stricter | Every lookup on a node whose disk has been damaged, for the rest of the run. In the testbed, also before that damage |

The checks that were kept have second readers above, and were not read again.

## Further checks that changed after a2f3810d

The same model reviewer judged these from their diffs.

| Change | Verdict |
|---|---|
| A simulated process may exit with `disk_full` for a sibling's disk (579b6fde) | **Looser,** and right: `docs/replication.md` has that refusal. The error must name a sibling whose disk was full during that process. It does not require that the remaining nodes were no majority, so a needless refusal would pass |
| A follow-up of a keyed call need not run on the earlier callee (498f8612) | **Looser** in scenarios that move shards: the workload checks no instance for it there, also if its shard has not moved. The audit requires the shard's owner instead, and only in a run with a removal |
| `TestSenderAdmissionServesSendersAndEndsRelease` replaces a test of the former rule | **Looser** in time: 10 instead of 5 times the longest wait. Stricter in its nine mixes and its bound on a sender's delay |
| A stalled run executes its step once in 19 failures, instead of twice in 13 (96e69283) | Stricter. The second execution was the bug |
| `TestRecordRepairsExactlyOneBlock` clears 16 bytes in two blocks; `TestEmptiedWALStopsWriter` needs `Adopt` | As strict. A new test requires the repair of the former input, and the same rows are still required |
| `TestReplicaIsStaleUnlessItReceivesCommits` uses `WaitUntilCurrent` (d9b355b0) | Stricter. It has the same three states, and a paused node |
| Two scripts end their partition after `force` (4eed5818) | As strict. The expectations are unchanged |
| `rolled-back-canary-blocks-drain` passes the flag that the drain names (28906aa6; judged by the model tester `deadlines`) | **Looser** than the tester's version, and justified. It checks only the exit code |

The model tester `files` also judged `TestRecordRepairsExactlyOneBlock` as strict, and `TestEmptiedWALStopsWriter` as stricter. In `TestReplicaIsStaleUnlessItReceivesCommits` it found
one weaker assertion: the crashed state waits only 100 ms, so it detects only an immediate success. The `ErrOtherDatabase` assertion that ede63cd5 removed from
`TestVacuumedReplicaContinuesFromItsPosition` described a removed design.

## Review by the model tester `handoff`

It judged these from their diffs.

| Change | Verdict |
|---|---|
| The replaced test of `SenderAdmission` (e7a5f1c7) | **Looser**, as above. Two assertions also went, which `maxSenderDelay` covers indirectly. Its mixes missed [two](bugs/receiver-that-cancels-deadlocks-shard-move.md) [stalls](bugs/waiting-node-sender-deadlocks-shard-move.md) |
| The audit's `sameInstanceHolds` (498f8612) | **Looser.** Any removal in the run enables the exception. An attempt at the earlier callee passes even after its release, so the audit cannot detect the fixed bug |
| The control of `compensation-writes-to-former-owner` | **Weaker:** no path declines between release and copy. As strict on the trigger path |
| The restored input of `hung-migration-keeps-instance` (61d0c5d8) | As strict |
| `TestRolledBackPairWaitsForThirdNode` (9eca02e7) | Stricter, by one more required text |

Afterwards, and without a second reader, `TestWaitAndCancelEndWithRemovalOfInstance` came to require `commit_unknown` instead of `unknown_call`, which [was the bug](bugs/brief-omission-ends-wait.md).

## Review by the model tester `last`

| Change | Verdict |
|---|---|
| The four checks of 71ddb16c are restored | As strict as before it. The bugs that its refusal had closed are known issues again |
| `TestExpiredCompensationIsReportedAndRedriven` (judged from the diff) | As strict, for a deliberate change. It adds that the filter skips the refund, but requires no notice of that |
| `upgrades/upgrade-refusal-selects-fallback` | Stricter in its result. **Looser** in allowing four re-drives after any failure; three are needed |
| `cancels/failed-compensation-selects-fallback` | **Looser** in the state, and right: `done` required the fallback. It omits the remedy, which the tester measured: done, with one charge |
| `storage/vacuum-after-crash-stops-only-replica` | **Looser** than the tester's version, and justified: it accepts an outage until `adopt`, since the log can have commits that the file lacks. It does not cover `adopt` of such a file |

Afterwards, and without a second reader, `TestCancelPlanKeepsOrderOfIDs` came to expect the unbound call of a method before its bound one, since the former order [was the bug](bugs/cancel-by-ids-starts-waiting-calls.md).

## Checks that changed with the last fixes of cancels and windows

The model tester `windows` had written none of them.

| Change | Verdict |
|---|---|
| `TestWaitAndCancelEndWithRemovalOfInstance` requires `commit_unknown` (1d0a790a) | As strict. The former code denied a call that could still take effect |
| Two tests fill a window with a quarter of the payload (df3d9949) | As strict |
| `TestCancelPlanKeepsOrderOfIDs` expects a method's unbound call first (c301b379) | Exact, but the order that it gave up [had a use](bugs/cancel-by-ids-precedes-handler-of-same-method.md) |

The handler of `TestRefusedChildFailsParentWithoutFallback` marks its error as permanent since b16c853b. That has no second reader.

## Checks that changed with the last fixes

The model testers `crashes` and `members` judged these from their diffs, and had written none of them. A third model wrote the replacements, which have no second reader.

| Change | Verdict | Since then |
|---|---|---|
| A connection reset during a simulated `Shutdown` explains `ErrReplicasNeeded` (66866dc5) | **Looser,** and right for `failover` seed 801, whose node was still a voter. Any reset in that `Shutdown` sufficed | The reset must also be at most 5 s before the refusal. Seed 801 no longer has a reset. Its `Shutdown` stopped waiting at once, which is safe, but earlier than documented |
| `TestRedriveByFilterSelectsExpiredRedrive` and `TestExpiredCompensationIsReportedAndRedriven` expire by a restart with a clock offset | Same assertions, but they missed a timer that is never armed | `TestCompensationAndItsRedriveExpireWithoutRestart` covers the running timer, in simulated time |
| `TestRedriveFindsDoneCompensationOfAnotherInstanceAfterRetention` accepts `ErrExpired` | **Looser:** a refusal with that code passed | It requires that the handler of the re-drive ran |
| The handler of `TestRefusedChildFailsParentWithoutFallback` uses `Permanent` (b16c853b) | Stricter in its four kinds of wait, and **looser** without the plain error | A fifth case returns the plain error |
| The audit's `mayPrecedeRelease` (9ddea7d2) | As strict on overlapping owners. **Looser** on admission: while a long call or hook of a returning shard is open, it accepts any call at the old owner, and so misses a starved release | **Still looser.** `isWaiting` holds for every long call. A stricter rule was not attempted |
| The `raft-groups` simulator omits `markCurrent` (d9b355b0) | **Less coverage:** no starvation or race through that step. `TestOverloadCausesNoElectionAndNoDemotion` failed with the step, so it passes on a schedule that production lacks | **Still open** |
| `TestLargeBodiesTakeTurns` repeats a 429 or 503, with 8 attempts in all | **Looser:** it finds a leaked budget, but no needless refusal | **Still looser,** since one attempt depends on a 15 s timeout |
| `kerneltest.Timeout` is 270 s instead of 90 s under `-race` | **Looser** there, and accepted. The plain run keeps 90 s | |
| `ForgetCaptures` also covers open connections (a7cb5c0b) | No check changed. Slightly less fault coverage | |
| `TestWALStaysBoundedUnderOverlappingViews` uses simulated time (2c82e875) | Stricter: 4 instead of 12 times the limit. It has one schedule, and no nested queries | |
| `TestClientCanFollowTheRedriveOfItsCall` cancels with `wait` (1a5a7ed8) | As strict. It no longer checks the response without `wait` | |
| `TestReplayedDrainWaitDoesNotReopenFinishedDrain` repeats its trigger (66866dc5); `get_leader` of the `workflows` harness retries `moved` (cb551fa8) | As strict | |
| `TestRunChecksCallsAndMeasuresFloor` and `TestFloorSyncsEachWriteOnAMajority` double their window | As strict on counts. A floor that stalls for under about 24 s passes | |
| `TestTransactionFunctionCannotUseOtherInstances` repeats its outer `Update` | As strict on `ErrInTransaction`. It misses a needless `ErrMoved` | |
| `TestLargeMigrationReachesFollowersOutsideTheSharedLog` binds its bytes; `TestRandomBitFlipsGiveNoWrongValue` has a timeout per flip; `TestPageShowsStepsWithTimes` allows a date; `TestBlockedWriterIsLoggedAndFailsLiveness` waits for its pattern; `.ci/run` has background steps (961e2f42) | As strict | |
| `TestCancelPlanDelaysOnlyAwaitedCallOfSameMethod` expects its empty batch last (0f04a60b; also read by the third model) | As strict. The comparison is exact, the order is the same, and the awaited call is still withheld | |
| `Loss.ReportedCalls` in the checker ([the defect](bugs/checker-misses-late-lost-child.md); read only by the third model) | **Looser,** and right: G8 permits a reported loss. It waives only the start time, for the reported ids, and its test refuses another id. It trusts the library's report, so a call that is wrongly reported as lost is excused too | |

## After the removal of shard moves

The audit's `mayPrecedeRelease` and the exception of `sameInstanceHolds` are gone, and the workload checks the owner of every follow-up. Random removals in the
simulator and the testbed call `Drain`, and abandon failed calls only after its refusal. The audit still uses `ForceDrain`, since all its instances own shards.
[fixed-shards.md](fixed-shards.md#tests) lists what the removal cost in tests.

## Checks that changed with the rules of replay, cancels, clocks and SQL times

A model reviewer, who had written none of them, read their differences from b445def9. Its own replacements have no second reader.

| Change | Verdict | Since then |
|---|---|---|
| Errors that select a fallback are `Permanent`, in Go tests and scripts | Forced, with the same assertions. Three scripts now check both kinds of error | |
| `step_handled_errors_test.go` is deleted | Forced for four tests. **Less coverage** for two, whose behaviour still holds without a standing effect | `TestOneRedriveRepeatsAllFailuresAfterLastEffect`, `TestRedriveAfterOnAbortOmitsErrorPath` |
| Re-drives across a standing effect expect a refusal or the kept failure | Forced. The scripts also require that no effect repeats | |
| The generated handlers may be refused after a compensation, and fail again after an effect on an error path | **Looser** on liveness, and forced. It would accept a needless refusal, which `TestRedriveRepeatsUndoneStepsAfterLastEffect` and the `redrive` scenario do not. Stricter on safety: the exemption for both branches is gone | |
| The workload and the crash tests have an explicit `MaxAttempts` | As strict. Only scripted tests and the generated handlers run the default | |
| The leak check ignores a goroutine that is blocked in a step | Forced. It hides only that documented leak | |
| Three scripts of bulk cancels end in the refusal for `DisableCancel` | **Looser:** any failure of the command passed, and none reached a hold | They require that refusal and unchanged calls. One continues with `--force`, and one first cancels a waiter that can be held |
| The eight tests of the cancel order are deleted | Forced, with their code. The three end-to-end tests are unchanged | |
| `old-fingerprint-false-conflict` expects `commit_unknown` | **Looser,** and a limit: the first result cannot be proven. Its control is unchanged | |
| Two scripts of time indexes lose `+00:00` | As strict for new databases. No script measures an unconverted one | |
| Two tests of deferred hooks are deleted, and programs declare `ResultHooks` | Forced. The rolling deploy keeps one executable, which is stricter | |
| A timeout with a delay in `TestDeadlineCancelsOpenCall`; three fields in `TestSubmitCarriesEveryFieldOfItsCall` | Forced. A passed deadline covers the former case, and the leader sets those fields | |
| `TestTimedOutAttemptCannotCommit` reports progress on another goroutine; `TestCancelByFilterSparesChildWhoseParentCannotBeListed` adds `--method` | The model reviewer's own changes, forced by its fixes, with the same assertions | |

## Checks that changed with early results, the health score and the archive

A model tester, who had written none of them, read their differences from de3bb0be.

| Change | Verdict | Since then |
|---|---|---|
| `TestGoodputIsMeasuredAfterDrainThatEndsWithHandshakes` moves its handshake from 7 to 5 s, and tries up to 8 seeds | **Looser:** the former timing no longer ran. The search of seeds is sound, since each must meet every limit | The former timing and seed run first |
| `TestFullFollowersRefuseLargeChangeAndFreeItsParts` waits 300 ms before the disks shrink | **Looser.** Without the wait, a follower keeps its part file on 3 of 20 seeds. That is the [recorded limit](bugs/d9-abandoned-parts-keep-disk-full.md) of space that another program takes, so the wait is sound | `docs/replication.md` states the limit |
| The slow-sync paths need no longer miss 80% | **Looser** only as a reminder: nothing fails once that known issue is fixed. The lower bounds are unchanged | |
| Without DNS, two nodes of the audit leave together, not two to four | Forced: b445def9 also refuses a directory with fewer nodes than replicas | |
| The testbed runs `init` on one node of a service | **Less coverage** of concurrent `init` on real processes | |
| Single copies of large testbed runs take a sample every 5 s at most, not every 0.5 s | No check changed. Their CPU figures include less of the testbed's own work, so they do not compare with earlier ones | |
| Equality on a column with both texts of a time expects a refusal | Forced, and stricter: the former result missed a row | |
| The floor has 4 and 6 syncs per call; the tests of the batch delay, of writeback, of the first lift and of the capacity search are replaced or deleted | Forced, with their code. The comparisons stay exact | |
| `lost-disks` forces a recovery only for replaced files; `callers_cut_off` has 2 s without a call first; `runs-of-b445def9-charge-once` requires a suspension | Stricter | |
| Two more blocked links in `TestLeaderInTermOfForkContinuesAfterForkHasStopped`; `KeepHeartbeats` in the check of balance; the wait for placed leaders in `TestCommandsFollowInstanceThroughFailover` | As strict. Each establishes a premise, and no assertion or timeout changed | |
| The order of the cancel window and of `cancel_after_disable.txt`; floats in the canonical decoder; three mutations that follow moved code | As strict | |

## Checks that changed up to 63cdc8ef

A model reviewer, who had written none of them, read the changes that the previous section had left, and every test that was changed after it.

| Change | Verdict | Since then |
|---|---|---|
| `known-demoted-voter-stall` expects the wait, and no longer samples twice (5da70223, e5ad8f90) | Forced by the cold-start rule, and stricter: all four instances must also return. One sample must still show all four committing | |
| 9e315e09 and 518c82d4 | They change or delete no check. 518c82d4 adds one | |
| `batch_delay_test.go` became `commit_pacer_test.go`, whose interval later went from 18 to 17 ms | As strict. Each of the nine tests has a successor, and the cutoff for large batches is in `inbox_test.go`. The number of probes may now be off by one in ten | |
| `request_window_test.go` moved to `forwarding` | As strict. Its two tests keep their inputs and assertions | |
| `replaced_instances_are_not_fenced` patches `fenceUnreplacedService`, and a Go test detects it | Forced: that function also fences what the former mutation left unfenced. **Less coverage:** no mutation shows that the `locks` scenario notices a missing fence, and the integration tests of replacements pass without the former term in `drawID` | |
| The mutation that stores a manifest before its commits was dropped | **A rule without a check** | `TestManifestIsStoredAfterTheCommitsThatCompleteItsBase` failed with it in the four runs that were read. It is no mutation of CI, since the detection depends on a delay of 200 ms |
| `wait-cycles` stops the siblings of a draining instance | Same checks, but **the former workload ran in no seed** | Half of the seeds have no outage. 6 of 200 reach `drain_dependency_bound` |
| The CPU fault of `slow-nodes` is 400 to 480 instead of 500 to 1,000 | No earlier check existed. A mild fault is the harder one to detect, but **a core whose queue grows without bound is not covered.** The simulated core delays no timer, so only the testbed's `slow_cpu` shows that | Open |
| `archive` accepts `corrupt` for a time past the retention, and bounds no lag in a seed with a paused leader | No earlier check existed. Every restored state must still be a committed one, and a gap still fails. Both are **wider than their causes:** the first needs no late write, and the second covers all instances. `testbed run restore`, now in CI, bounds the lag under pauses | Open |
| The known issue of unbalanced instances was closed without a test | Sound. It was the simulator's stop of heartbeats, and `checkBalanced` still runs in every seed of `failover` and `slow-nodes` | |
| The two setups in `groups` | See the previous section | |
| `TestNothingRunsBeforeInitAndItsLock` requires `CheckReady` of each node; two fairness tests reset their counters for each seed; the mapped file's tests follow a rename | As strict. The reset is stricter, since a second seed began with the first one's counts | |
| The testbed writes a host's lock once its nodes have created their instances | No check changed | |

`raft-groups` now has the step `markCurrent`, which takes up to 5 ms and fails one time in ten. Its 2,000 seeds, 500 of `restart-proof` and 200 of `raft-overload` pass.
`TestOverloadCausesNoElectionAndNoDemotion` passes with it. The model reviewer's own changes to tests are in [flaky-tests.md](flaky-tests.md#tests-on-starved-cores), and have no second reader.

## Checks that changed from 63cdc8ef to 1c1c1823

A model reviewer, who had written none of them, read every changed test, script and mutation. No test file or mutation was deleted.

| Change | Verdict |
|---|---|
| `TestOutdatedSilenceDemotesNobody` kills a follower | **Looser.** The former workload failed on 10 of 40 seeds, and no test has it now. A killed leader can be demoted after 10 s instead of 60, which loses nothing |
| `TestDeletedArchiveGetsAnotherBase` deletes only while no base is due | **Looser.** A base whose parts another program deletes before its manifest is stored stays broken until the next base. Only `archive --verify` finds that |
| `upgrades/rolling-upgrade` accepts a node that is reported as slow | **Looser** on placement, since a wrong report passes too. The checks of calls and instances are unchanged |
| The two tests of several hosts start them again with a doubled delay | **Looser.** A start that hangs only sometimes passes, and no load precedes an instance's start. Nothing is repeated after a fault |
| The cleanups of `apitest` and `archive` accept `ErrReplicasNeeded` | **Looser,** and right for a growing group. They no longer notice a needless refusal |
| Two tests of dead nodes have a tenth of `TimeoutPerQueueingDelay`; a recovery waits 90 s for its peer; two tests wait for a status or a leader | As strict. Each establishes a premise |
| `captureCommand` omits progress lines | As strict, unless another line of stderr ends in a duration in parentheses |
| `TestCallWithoutKeyAvoidsInstanceWhoseHandlerFailsQuickly` uses simulated time | Stricter: three seeds, and the broken instance must get a call |
| The test of an unconfirmed cancel asserts only in the attempt that inherits the mark | As strict on its subject |
| `TestSlowPathsKeepThroughputOfFreshCalls` has no exempt path | Stricter. But its one seed passes, so **the remaining known issue has no test that fails** |
| The pacer's table expects 120 instead of 60 ms at saturation; the canonical decoder takes maps; three fields of a submission are local or new | Forced, and exact |
| `.ci/run` splits and reorders its steps | The same packages run, with four more scenarios and 57 more scripts |

`docs/guarantees.md` has no weaker guarantee. Two of its limits changed:

| Limit | Verdict |
|---|---|
| A lock across a wait with `WithConcurrencyLimit(1)` | It has its two histories and its script, and costs only liveness. But **the 3 s protect only short waits:** one longer wait ends the protection for the method until the next leader, and only the default limit of 4,096 keeps users from it. The cases with a higher limit left the known issues unfixed, and are a rule in `docs/configuration.md` |
| A frozen file system | Narrower for a freeze. It now also names a stalled device, which was already true. It is a remaining race, not an undecidable case |

The same model reviewer read purge, terminate, callbacks, `callkernelpg`, the restore's first commits, the pruning of removed instances, the log's rotation and erasure, the page cache and the partial
membership records. It found no way to lose data there, and wrote no test for them. [Erasure](erasure.md#review) and [child batches](child-batches.md) have what it did test.

## The script of runs of b445def9 in 441216e7

The model tester `tester`, which did not write the change, read it with the log of the failed run, and did not run it.

| Change | Verdict |
|---|---|
| `runs-of-b445def9-charge-once` accepts a suspended `plain-handled` run | Looser for that shape, and right. It needs the message that an earlier release has saved the error of `dock`, and exactly the effect `account`, so a second charge still fails. Like the three other shapes, it trusts that message: a release that wrongly blamed b445def9 would pass |
| The exemption of the three other shapes | Stricter. The message must now name the step `card` |
| `TestEachRunOfCIFailsWithoutCoverage` matches `run_independent_step` | As strict. Every scenario that `.ci/run` lists has that prefix |

## The tests that went with shard moves

A model reviewer, who had written none of the changes, read the deleted and rewritten tests against b445def9. For each behaviour that still exists it planted a bug.
Thirteen of those bugs were in one build, and the tests of `protocol`, `store`, `node`, `replay`, `apitest` and `callkerneltest` noticed only one. The run of `integration` timed out on a saturated
machine, and shows nothing. No deletion hid a fault of the product. The restored tests were each seen failing with their bug, and have no second reader.

| Change | Verdict | Since then |
|---|---|---|
| `handoff_*_test.go`, package `handoff`, `schedule_handoff_test.go`, `schedule_shard_move_test.go` | Forced: nothing claims, releases or admits any more. **Less coverage** of the answer to a claim, which a sibling of b445def9 still sends during an upgrade | `TestShardReportHasOwnedShardsAndEarlierKeys` |
| `shard_release_test.go`, `shard_assignment_test.go` | Forced for four tests. The other three remain | |
| `former_owners_test.go`, `moved_keys_test.go` | **Less coverage.** Only scripts reached a former owner's answer, and `HasKeysThrough` had no test. A wrong answer there repeats an idempotency key | That test, `TestHasKeysThroughFindsKeyInLogAndInTable` and `TestOnlyClaimEndsDrainOfItsSender`. `key-repeats-after-shard-move` requires a conflict at the former owner again |
| `TestFormerOwnerStoresNoNewIdempotencyKey`, `released_shard_test.go` | **Less coverage.** An instance still refuses the keys, queries and schedules of a shard that its database lacks. Only the refusal of a call had a test | `TestInstanceWithoutStoredShardAcceptsNeitherItsKeysNorItsSchedules`, `TestInstanceRefusesCallsAndQueriesOfShardThatItsDatabaseLacks` |
| `TestRetiredOwnersTicksAreNotRepeated` | Forced, but no other test showed that ticks of lost commits are skipped, which a recovery still does | `TestRecoveryRepeatsNoTickOfLostCommits` |
| The scripts of `handoff`, `windows`, `moves` and `clients` | Eleven assert the refusal of a move or a drain in place of their workloads, which is forced. The others were only moved or changed with other rules | |
| `redrive_steps_test.go` | Forced. No cause is guessed from a text, and the history with an undone step before a standing one is refused, which two new tests require. `history_test.go` has the renamed step | |
| `removal_test.go`, `call_options_test.go` | Forced: a drained name is final, and no shard moves. `ForceDrain` replaces `Drain` for an owner, and a new test requires that refusal | |
| `second_deployment_test.go` | Stricter. A second deployment gets no call at all, and the history is checked. The partly fenced deployment can no longer arise | |
| `check_deployment.go` | Stricter: its exemptions are gone, and each removal must refuse a move | |

## Checks that changed from 1c1c1823 to a53895c3

The same model reviewer read every changed test, script and mutation. Nearly all are renames.

| Change | Verdict |
|---|---|
| `TestOperatorQueryStartsRepairOfDamagedReplica` waits for a checkpoint | Stricter. It establishes its premise, and requires the text in the file |
| The mutations follow moved code, and run with `-vet=off` | As strict. A finding of `vet` can no longer count as a detection |
| `.ci/run` continues after a failed step | As strict. Each lane returns its number of failures |

## Checks that changed after a53895c3

The same model reviewer read these changes up to 8826c0d7, and the product's changes beside them. In the latter it found only the panic below, and ran no fault test of its own.
Of the new `historycheck` and `featureaudit`, it read only later changes.

| Change | Verdict |
|---|---|
| All 484 reproductions run on one harness (c9fbb95b) | As strict. A script compared the tokens of each case, and the timeout, the kind and the signal of each wait and stop. The shared programs were compared only by their constants, options and commands, and lost none that a case uses. Stricter in that only a verdict passes |
| `TestDeletedArchiveGetsAnotherBase` deletes at any time again (96e68367) | Stricter. But the fix **panicked** if a listing had no base and the manifest was readable just afterwards. `TestArchiveContinuesAfterListingThatOmitsItsBase` failed until that was fixed |
| `fillAdmission` has a timeout of 24 hours instead of one (0b973ab9) | As strict. Its handlers report an hour, which would now leave no delay |
| The audit's disks and commands move into packages (b78116b8) | As strict. The code is the same |
| A selection of the status page outlasts paging, and `purge` of an unknown id exits with 4 (81a17c6b) | Forced by deliberate changes, and exact. The page must still not pause |
| `TestBacklogGetsOneTurnUnderASharedLimit` allows 45 s instead of 600 (fcf63ef4) | Stricter |
| `historycheck` repeats a request after `invalid_argument` (745692f2) | It expects a later answer in place of that one. A request that is always refused is now repeated until its context ends |
| The simulation of `callkernelpg` checks its counters only after 12 seeds (d581e08c) | As strict in a default run with PostgreSQL |
| The freight example allows 2,000 requests a second instead of 200 (d559833a) | No check changed. `testbed run freight` no longer waits for that limit |
| `OpenAndGetFence` replaces `Open` in 11 assertions (144a3373) | **Looser** in time only, and right: `Open` is documented to return a waiting kernel after its timeout. The kernel must still stop with the same error, before any `Start`, and an early success still fails. An `Open` that always waits out its timeout before the fence would now pass |
| `featureaudit` accepts a gap that overlaps an outage of the archive and the loss of a disk (e7ab4ddb) | **Looser, for an open bug,** which is among the known issues. Any other gap fails, and a restore within one must be refused. `new-replicas` passes with or without the gap, so that bug has no test that fails |

`docs/guarantees.md` was shortened by a sixth. G1 to G11 are unchanged, and each limit is still there. One had lost the stalled device, which is restored.
Since b445def9, only G7 has become narrower, for the outcome that `Wait` returns early. Three entries do not meet the definition of a limit:

| Entry | What it lacks |
|---|---|
| A frozen or stalled file system | It is a race, not two histories. It is also a known issue |
| A lock across a wait with `WithConcurrencyLimit(1)` | A default that protects a long wait. It is also a known issue |
| A wait on another goroutine with an unrelated context | A default that keeps users from it. It costs only liveness |

## Read by the model tester of the features

| Change | Verdict |
|---|---|
| `init-creates-second-deployment` reads the rows at a new node if no original one leads (1d4cb123) | **Slightly looser.** With two deployments, and no leader in the original one at that moment, it reads the new one's rows and misses the lost commit. The second run of `order-1` still fails it |
| A test of a listing that omits a base, and a renamed variable (56232b0e) | As strict. No assertion changed |
| Restored tests of shards, former owners and ticks (5cafcf05) | Stricter. It removes only a test connection, and no assertion |

## `frozen-disk-stops-whole-process` has left CI

**Looser, and without a second reader.** The script is unchanged, and the full set still expects it to pass. It failed in three runs on machines with a load average of 150 or more, the last one after
8826c0d7. That failure was not traced, and fits the open race among the known issues. A script that fails only sometimes is neither a test of a fix nor an expected failure.
