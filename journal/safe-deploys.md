# Telling a renamed step from an added one

## Problem

At 79e4adc a handler whose child step `charge` was renamed to `charge-deposit` charged twice and ended `done`. A changed type
failed its calls for good, and a handler that had continued past a failed step took the other branch after a restart. Steps are
matched by name, so adding and reordering them worked, and had to keep working.

When a handler asks for an unknown step while a saved one is still unvisited, a rename and an addition look the same. They differ
only in whether the handler reaches the saved step later, and it cannot get there without the new step's result.

## Options, by analysis

| Option | Why not |
|---|---|
| Match by position | Every addition or reordering needs a declaration, and so does a loop over a map |
| Pin a run to its executable | Old executables would have to keep running beside one database |
| Run the new step, and check for unvisited steps at the end | It reports the second charge, but after it has happened |
| Compare only identical requests | A request with a time or a random id defeats it |
| Look ahead: give the handler a stand-in result and a cancelled context, and see whether it reaches the saved step | It is the only option that decides every case. But work outside a step that ignores its context would run with a value that no step returned. The library would then cause wrong effects itself |
| Suspend if the new step resembles an unvisited one | Chosen. Its mistakes cost time, never money |

Three kinds of evidence keep most additions running. Each is sound, in that it never lets a renamed step run again after a deploy:

- A step that this process saved was not renamed, since a deploy restarts the process.
- A name that any run of the method has asked for in this process still exists. One fresh run therefore releases the open ones.
- Under the same executable, children with different requests are different. That keeps a loop over a map working across a
  restart. It needs a checksum of the executable: the build information is the same for two builds without VCS data.

The third is not used for `Do`, which has no request to compare: a name that comes from configuration would run its function again.

What remains is a new step that precedes a similar saved one, on an instance without fresh runs. It waits for a one-line declaration.
A step that changes both its name and its method cannot be recognized; the check at the end reports it.

## A step that changes its name and its type

At b70e4a4 a `Do` with a new name and a new result type ran again, and so did a child with a new name and method, and a `Do` that became a
child. The type and the method had been taken as evidence that two steps differ. They are not: a refactoring changes them together.

| Option | Assessment |
|---|---|
| Every unvisited `Do` or child resembles every new one | My first design. Removing any such step then suspends all open runs at their next new step, and no fresh run releases them |
| The same, only after the executable has changed | A name that comes from configuration runs again |
| The same, unless the handler has replayed a step that was saved later | Chosen. The new step then has another position than the saved one, and the comparison by type or method applies as before |

The cost: a `Do` or child that is inserted before a saved one now waits for a fresh run or a declaration, whatever its type. So does a run
whose latest step a rollback has removed. A step that changes its name, its type and its position at once is still not recognized.
`deploys` has the release `ReleaseReplacedSteps`, and the mutation `replaced_step_runs_again` restores the old rule.

## Errors

An error is saved before the handler sees it, not at the next step, because the fallback can be work outside any step. It is
emptied if the handler returns it. The first design deleted it, and a handler that joins the errors of a loop was then suspended
after a restart: its retried step looked new, and preceded similar saved ones. Errors are wrapped so that the returned one is found
by identity. Comparing by `errors.Is` alone would have retried an early step whenever a later one failed with the same sentinel.

## Requests that do not fit

A short handler rejects the call, so that it can move to an upgraded instance. A long handler suspends it instead. Its caller may
already have seen `running`, and a caller of 79e4adc never sends such a call again, because it releases the call's credit at once.

## Results

The scenario `deploys` alternates each instance between two releases under faults. 2,000 seeds, with 17,429 deploys and
7,281 suspensions, had no violation. It catches a renamed child that is called again, and an error that is not replayed, within 100 seeds.

`BenchmarkOperations` with 256 clients, CPU µs per call, three alternating runs on an idle 32-core machine. 5c25a2e also has the
scheduler component and the callee's deadlines. No difference exceeds the spread, except that short calls are slightly cheaper.

| | 40fbe66 | 5c25a2e |
|---|---|---|
| Short | 46.6, 49.7, 46.7 | 43.0, 46.0, 43.5 |
| Short with a deadline | 46.4, 52.8, 45.9 | 53.0, 48.9, 45.8 |
| Long | 87.2, 80.0, 64.5 | 85.3, 86.1, 68.2 |
| Four steps | 218, 206, 182 | 230, 228, 179 |
| Four children | 504, 467, 378 | 451, 488, 428 |
