# A pause is a hold by method, and a termination is a failure

## Problem

A model-written adoption study could not stop a method during a provider's outage, could not end a run that failed for ever past `DisableCancel`, and re-drove declined cards with an outage's calls.

## Decision

| Question | Choice | Alternatives, by analysis |
|---|---|---|
| Where a pause is stored | A row of `callkernel_holds` at each instance, checked in `scheduleTask` like [the hold of a cancel](bulk-cancel-holds.md) | The service's membership record: a node could start an attempt before it has the record, so the command could not say when the pause holds |
| Running attempts | They continue to their next durable wait, and the pause counts them | Ending them repeats outside work, which is what an outage makes expensive |
| A run past `DisableCancel`, a compensation | Paused too. They are the runs that retry for ever | The hold of a cancel spares them, because its cancel cannot stop them |
| Hooks | Not paused, so a cancel completes | A paused `OnAbort` blocks re-drives and leaves outside work standing |
| The backlog | The callee grants no turn, so it stays on the callers' disks | Paused runs leave the queue by which admission measures load, so each caller sent a whole window |
| `status` | A pause is a line and a state. It is a problem only where an instance lacks it | As a problem, it stops a script that deploys the fix and waits for exit code 0 |
| New instances | `init` refuses to add one, and the database of a successor is created with the pauses, which the retirement in the service's record carries | A copy after the successor's start let it run 51 to 61 of 100 waiting calls. A refusal would keep a lost shard out of service until `resume`. A copy by `init` was built and timed out, since the instance runs only with the new lock. Asking siblings at the first start makes a start depend on them |
| `resume SERVICE` | It ends only that pause | Ending all would undo another operator's pause of one method |
| A termination's state | `failed`, with a new code, at the callee. Hooks, re-drives and b445def9 callers treat it as any failure, so it needs no format | `cancelled` fences a caller that has sent no cancel. A fourth final state changes every checker and client |
| Re-drives | A filter skips terminated calls unless it names the code | `redrive --newer-than 6h` would restart what an operator has just ended |

The cause that a terminated attempt sees is derived from the record. A stored cause, as `FailAttempt` sets it, would outlast a rollback.

## Limits

- Runs that become due during a pause are loaded into memory, as they are behind a full concurrency limit.
- Without a run id, `Kernel.TerminateRun` searches the runs in memory on the writer, and then those on disk in a snapshot. The command passes the id.

## Cost and evidence

The change adds about 1,200 product lines. The simulator's `control` scenario passes 200 seeds under faults and failovers.
It detects its four mutations within 13 seeds. It also found that a request which changed nothing was answered by a deposed leader, so each now forces a commit.

On shared cores, 1,000 calls took 36 to 60 ms without a pause, and 28 to 58 ms with ten pauses of other methods. With 20,000 sleeping runs, a pause and its resume took 8 to 14 ms,
and a termination without a run id 25 to 43 ms.
