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
