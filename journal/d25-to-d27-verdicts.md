# Verdicts on D25 to D27, and on related leads

"Run" means three real processes with one instance. Memory is the peak RSS, measured without a memory limit unless one is named. "Read" means that the code
was read and nothing was run.

| Item | Method | Verdict |
|---|---|---|
| D25: concurrent `Submit`s, the drain, sleeping runs | Run | Fixed; each has its own file |
| D25: large queries | Run, also under `RLIMIT_DATA` | [Fixed](bug-large-queries-exhaust-memory.md), except for a [burst after small responses](bug-large-queries-after-small-exhaust-memory.md) |
| D25: the scripts for `Submit`s, the drain and sleeping runs | Run once each, with an `RLIMIT_DATA` of 1,024 MiB per node | Passed |
| D25: the parts of one commit | Run twice | A migration of 250 MiB took the leader from 88 to at most 114 MiB, and followers to at most 45 MiB. Bounded |
| D25: frames behind a stalled writer | Read | `backpressure` pauses reading at 16 MiB per engine. The multiplexer's buffers were not examined |
| `MaxBacklogCalls` omits ordered and delayed calls | Run twice | As documented. They wait on disk: 100,000 delayed calls took the leader to 75 MiB, and 100,000 more with one ordering key to 88 MiB |
| D26: a disk that is lost during `init` | Run, with 24 instances on three and five nodes | [Fixed](bug-disk-lost-during-init-blocks-formation.md), except for a [node that never returns](bug-founder-replaced-during-init-blocks-formation.md) |
| D27, journal H10 and docs H11 | Run | `WatchStatus` is fixed. An [unrelated context](bug-unrelated-context-hides-wait-cycle.md) is open |
| D27, journal H9 | Run | Confirmed and [open](bug-unlisted-holder-blocks-shard-move.md) |
| D27, journal H11 | Read | A queued `Update` has no bound on its delay, but ends with its context |
| D27, journal H18 | Read | A `View` of an available database does not use the writer. The model tester `remaining` ran it and saw no delay |
| D27, docs H14 | Read | `GetKernel` is documented to wait for an instance. `OrderedReady` pods were not examined |
| D27, journal C3 | Run twice, on five nodes | Not reproduced. A follower was killed 17 s before the crashes began, so that its replacement was due during them. All 8 and 50 crashes hit one node. The move itself was not verified |
| D27, journal C4 | Run | Refuted. A unique index on an FTS5 shadow table made `COMMIT` fail. That `Update` got `transaction_aborted`, and the same leader served the next call |
| D27, journal C6 | Run once per release, not mixed | A migration of 100 MB took 725 to 791 MiB per node with b70e4a4, and at most 104 MiB with 0579392 or this release. The changelog has the upgrade step |
| D27, journal H12 | Run | As documented, and needed to protect the schema: no call finished after the rollback, and one did 0.6 s after one node had the higher `SchemaVersion` again |
| D27, journal H14 | Run once, with two services from DNS | Not reproduced. With 8 accepted connections held silent, a call finished 0.6 s after the callee returned at the same addresses. A host name that moves was not run |
| D27, journal H16 | Run | Confirmed and [open](bug-foreign-node-blocks-recovery.md) |
| D27, journal H17 | First start run; upgrade not examined | As documented: two of three listed nodes formed nothing in 70 s, and served calls once the third started |
| D27, docs C1 | Run | As documented. A handler that exits caused 8 crashes, and failed with `process_crashed` after 6 s. Such a hook caused 14 in 150 s, while 278 of 279 other calls finished within 2 s |
| D27, docs H7 | Run after `force`, with two services | As documented: quarantined for the 60 s that its peer was down, with the cause and `recover` in `callkernel status`. A call finished 0.6 s after the peer started |
| D27, docs H13 | Run; readers on every replica not examined | A [hung migration](bug-hung-migration-keeps-instance.md) now fails over |
| An instance's first query waits for the writer | Go test | Fixed: the engine publishes that it is active. `TestFirstQueryDoesNotWaitForWriter` hung without that |
| A long tick that delays a move of shard 0 stops the other schedules | Read | Confirmed, by `mayFireTicks`: their ticks could otherwise keep the shard for ever. The next owner gets their cursors |
| A canary whose migration fails slowly gets the instance back every 30 s | Read | Confirmed. A backoff of a multiple of the failed start's duration was rejected: after a transient failure on every node, it would extend the outage by minutes |
