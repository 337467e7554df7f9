# The deterministic simulator

## Problem

Exactly-once fails in rare interleavings of crashes, commits and messages. Real processes reach few of them and
reproduce none. The simulator has to run the production code, be deterministic, and manage about 20 seeds per
core-second.

## Decisions

**Tasks are `iter.Pull` coroutines under one event heap.** `testing/synctest` wakes goroutines in an arbitrary order.
Driving only the state machine would have left out the engine, the store and the public API, where 4 of the 16 bugs
were. Each wakeup is an event after a random delay, which reorders tasks without a second mechanism.

**Contexts are polled.** `context.AfterFunc` starts a goroutine, so after each event the scheduler checks the waits of
that one process and of the controller.

**A killed process unwinds.** Go cannot discard a goroutine, and a panic through SQLite leaves it in an undefined state.
The process loses its disk, network and history, and then shuts down. Each process registers its own VFS, so its
successor does not wait for its locks.

**`callkerneltest` ties faults to activity.** A fault every few virtual seconds would cost a 30-minute call hundreds of
restarts and rarely hit one of its few commits. Faults instead start at commits, syncs and outside work, with a period
that grows by a quarter each time. I did not build the timed variant.

**Seeds run in worker processes**, because libc's allocator has one lock per process. That comes from reading its
source; I did not measure goroutines.

**A timeline comes from running the failed seed again** with tracing, so passing seeds format nothing.

## A wrong guess: GOGC=800

I gave the workers `GOGC=800` without measuring it. A worker then grew to 5 GiB in 300 seeds, and long runs helped to
exhaust the machine. I suspected a leak in SQLite's page cache, then a starved collector, but the live heap was 6 MiB and
a `runtime.Gosched` every 64 events did not stop the growth. Resident memory after 15 s on one core, with that call:

| `GOGC` | MiB |
|---|---|
| 200 | 126, stable |
| 400 | 1,377, growing |
| 800 | 1,631, growing |

At the default it stays near 50 MiB, so workers use that. The likely cause, not verified, is that finished worlds survive
one extra cycle, so each cycle's garbage inflates the next target.

## Planted bugs that were dropped

| Mutation | Why the seeds miss it |
|---|---|
| `DisableCancel` is not saved | Not detected in 2,000 seeds. After a crash the next attempt disables cancels again before a cancel can arrive |
| A failed sync counts as a rollback | Not detected in 527 seeds. The retry overwrites the doubtful frames at once |
| A rollback does not arm fired timers again | Detected at seed 455 at one commit and not in 527 seeds at another, too rare for CI |

The last two first appeared to be detected, by a seed that failed without them too. The suite now runs each detecting
seed on the unmodified kernel.
