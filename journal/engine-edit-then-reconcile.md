# The engine: edit records, then reconcile

## Problem

One transaction holds the work of many functions and messages, and SQLite can abort all of it
(`OR ROLLBACK`, a full disk). The protocol keeps open calls in memory, so memory has to follow the
rollback, and no message may leave before the sync. The simulator has to run the same code.

## Options

These were compared on paper, not built.

| Option | Why not, or why |
|---|---|
| Each transition appends outputs to a `Ready` list, as in raft | Every transition needs its own inverse for queues, timers and credit, and restart needs a second set of code that produces the same outputs. |
| After an abort, reload everything from disk and drop all connections | Least code. But one service with a failing deferred foreign key would reconnect all its peers on each bad request, at a cost proportional to its open calls. |
| Before-images for records, and outputs derived from records after the commit | Chosen. Commit, rollback, reconnect and restart all end in the same `reconcile`. G7 holds by structure, because nothing else sends. |

A function's own calls and cancels go to a `Draft`, which is applied only if the function succeeds.
That removed the need for savepoints in memory: only whole transactions are ever undone.

## Concurrency

The first plan gave the simulator its own driver for the step function, and kept goroutines in a
wrapper that only `synctest` would cover. Instead the whole kernel, `Open` and `Shutdown` included,
is written against `base.Scheduler` (four methods). The simulator therefore also finds bugs in
waits, shutdown and attempt handling, and `callkerneltest` needs no second API.

## What it costs

One copy of a record per transaction that touches it, and the discipline that an `edit` call
precedes each change. The simulator's batch aborts check that discipline.

## Volatile state that survived a rollback

Before-images cover records, but not a flag that an input derives from them. One such flag was found by reading, so I then read every
assignment to a volatile field. The simulator had found none of these: each needs a failed commit at one step of a rare procedure.
Each has a test in `internal/protocol/rollback_test.go` that failed before the fix.

| State | Consequence |
|---|---|
| `isRetiredSinceOpen` | A copy left quarantine after a `RetirePeer` that was rolled back |
| `isClaiming` | A copy claimed its name after such a retirement, which makes peers fence the original |
| `confirmed`, `responded` | A new database became active without the predecessors from the same Hello |
| `hasAnswered` | Phase 1 of a recovery ended without the objection from the same Hello |
| `presented` | It held an uncommitted position, but the Hello carried the committed one, so a clone passed without checking the newer |
| `retiredRuns` | A run whose end was rolled back got no `LateDependency` on that session |
| `isolated` | Two suspects ran at once, and so both got a strike |

My first test of `presented` was wrong: it advanced the position within an epoch, which a rollback keeps on purpose. The fault needs a new epoch.

These survive and are harmless: acks, `cancelReceived` and released credit, which state what a peer has committed; a backlog's recent
calls and the rate meters, which are hints; and the two timers of a failed `Start`, which only clear evidence of crashes.
