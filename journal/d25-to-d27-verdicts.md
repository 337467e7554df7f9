# Verdicts on D25 to D27, and on related leads

"Run" means three real processes with one instance. Memory is the peak RSS, measured without a memory limit unless one is named. "Read" means that the code
was read and nothing was run.

| Item | Method | Verdict |
|---|---|---|
| D25: concurrent `Submit`s, the drain, sleeping runs | Run | Fixed; each has its own file |
| D25: large queries | Run, also under `RLIMIT_DATA` | [Fixed](bugs/large-queries-exhaust-memory.md), except for a [burst after small responses](bugs/large-queries-after-small-exhaust-memory.md) |
| D25: the scripts for `Submit`s, the drain and sleeping runs | Run once each, with an `RLIMIT_DATA` of 1,024 MiB per node | Passed |
| D25: the parts of one commit | Run once, with an `RLIMIT_DATA` of 512 MiB per node | Bounded. `Update`s of 240 MiB of random bytes and of zeros, and migrations of 1,024 MiB of zeros and 600 MiB of random bytes, took the leader to 139 MiB and the followers to 88 MiB. Every row was there after a failover. Parts from a forged replica were not sent |
| D25: frames behind a stalled writer, with the multiplexer's buffers | Run once each. An `Update` blocked the writer for 25 s, under an `RLIMIT_DATA` of 1,024 MiB | Bounded, and every call finished. 16 callers with 20 requests of 3 MiB each: 34 MiB in the stall and 112 after it, or 83 and 96 if it began during the transfer. 12 callers with one request of 48 MiB: 33 and 463 |
| The same for results, from 12 callees | Run once each, under 2,048 MiB | Bounded, and every call finished. 300 results of 3 MiB: 66 MiB in the stall and 175 after it. 24 of 32 MiB: 106 and 544 |
| The same for `Submit`s of 3 MiB from two followers | Run under 1,024 MiB, with and without the stall | Bounded at about 750 MiB, but one leader ran out of memory. [Reduced](bugs/large-submits-exceed-window.md) to under 500 MiB |
| `MaxBacklogCalls` omits ordered and delayed calls | Run twice | As documented. They wait on disk: 100,000 delayed calls took the leader to 75 MiB, and 100,000 more with one ordering key to 88 MiB |
| D26: a disk that is lost during `init` | Run, with 24 instances on three and five nodes | [Fixed](bugs/disk-lost-during-init-blocks-formation.md), except for a [node that never returns](bugs/founder-replaced-during-init-blocks-formation.md) |
| D27, journal H10 and docs H11 | Run | `WatchStatus` is fixed. An [unrelated context](bugs/unrelated-context-hides-wait-cycle.md) is open |
| D27, journal H9 | Run | Confirmed and [open](bugs/unlisted-holder-blocks-shard-move.md) |
| D27, journal H11 | Run once | No promise is broken. 8 callers queued 20,000 handlers of 2 ms, and one caller restarted. 326 `Update`s beside them took 20 ms at the median and at most 1.05 s. 357 with a timeout of 5 ms returned within 0.16 s. Behind a blocked writer, one ended with its context after 1.0 s. Late deadlines were not measured |
| D27, journal H18 | Read | A `View` of an available database does not use the writer. The model tester `remaining` ran it and saw no delay |
| D27, docs H14: `GetKernel` | Run once | As documented. Without an instance it ended with its context and named the cause, while `SubmitAndWait` took 40 ms there. It returned at a failover to its node, and with `stopped` at `Shutdown` |
| D27, docs H14: `OrderedReady` | Imitated by starting one process of three, without Kubernetes | As documented. With replicas, listed or from DNS, it was not ready in 40 s, at a first start and after a reboot of all. All became ready once the others started. With `replicas: 1` it was ready at once |
| D27, journal C3 | Run twice, on five nodes | Not reproduced. A follower was killed 17 s before the crashes began, so that its replacement was due during them. All 8 and 50 crashes hit one node. The move itself was not verified |
| D27, journal C4 | Run | Refuted. A unique index on an FTS5 shadow table made `COMMIT` fail. That `Update` got `transaction_aborted`, and the same leader served the next call |
| D27, journal C6 | Run once per release, not mixed | A migration of 100 MB took 725 to 791 MiB per node with b70e4a4, and at most 104 MiB with 0579392 or this release. The changelog has the upgrade step |
| D27, journal H12 | Run | As documented, and needed to protect the schema: no call finished after the rollback, and one did 0.6 s after one node had the higher `SchemaVersion` again |
| D27, journal H14 | Run once, with two services from DNS | Not reproduced. With 8 accepted connections held silent, a call finished 0.6 s after the callee returned at the same addresses. A host name that moves was not run |
| D27, journal H16 | Run | Confirmed and [open](bugs/foreign-node-blocks-recovery.md) |
| D27, journal H17: first start | Run | As documented: two of three listed nodes formed nothing in 70 s, and served calls once the third started |
| D27, journal H17: upgrade | Run 10 times each from 0579392 and b70e4a4 | A follower was killed and upgraded, at once or after 15 s, and the leader was killed 0 to 5 s after its start. 19 runs served a `View` again within 0.6 s. One from b70e4a4, with 15 s and 0 s, served none for 25 s, until the leader returned. That release demotes after 10 s, so this fits the [known issue](../docs/known-issues.md#outages-and-memory) of two running nodes that commit nothing. No run was shown to hit a joint configuration |
| D27, docs C1 | Run | As documented. A handler that exits caused 8 crashes, and failed with `process_crashed` after 6 s. Such a hook caused 14 in 150 s, while 278 of 279 other calls finished within 2 s |
| D27, docs H7 | Run after `force`, with two services | As documented: quarantined for the 60 s that its peer was down, with the cause and `recover` in `callkernel status`. A call finished 0.6 s after the peer started |
| D27, docs H13: migrations | Run | A [hung migration](bugs/hung-migration-keeps-instance.md) now fails over |
| D27, docs H13: readers on every replica | Run | As documented. With a `callkernel backup` paused on both followers and the leader killed, nothing committed for 30 s, and `callkernel status` named the reader. An `Update` committed as soon as one backup had ended, and no row was missing. Open SQLite read transactions on both followers delayed none of four failovers |
| An instance's first query waits for the writer | Go test | Fixed: the engine publishes that it is active. `TestFirstQueryDoesNotWaitForWriter` hung without that |
| A long tick that delays a move of shard 0 stops the other schedules | Read | Confirmed, by `mayFireTicks`: their ticks could otherwise keep the shard for ever. The next owner gets their cursors |
| A canary whose migration fails slowly gets the instance back every 30 s | Read | Confirmed. A backoff of a multiple of the failed start's duration was rejected: after a transient failure on every node, it would extend the outage by minutes |
