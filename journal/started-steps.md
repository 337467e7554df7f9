# A Do counts as an effect from its start

## Problem

At 6209476b only a saved result counted as an effect. A `Do` that a shutdown, a crash, a timeout, a termination or a retry had interrupted left no step. So `Predates` and the
rename check saw a run that had not got there, a re-drive left a fallback that had paid, and `terminate` said "without an effect". Model testers showed 15 such cases, most with
default settings. The family had returned in three rounds, because `internal/testing/paths` never ended a run inside a `Do`, and a renamed step kept its provider's key.
With both added, 2 of the first 6 generated programs and 9 of 25 minimal ones failed at 6209476b.

## Rule

A `Do` may have taken effect from its start, until its function returns `Permanent` or `OnAbort` undoes it. A long handler without steps counts as one `Do`.
`Step.MayHaveEffect` decides that for one step, and a run may have had an effect if one of its steps may. Work without a name is stored as a step too, so there is no second rule.

| Option | Result |
|---|---|
| Note the step when its attempt ends | The state before. A crash notes nothing |
| Mark every interrupted run, without a name | After a crash and a deploy it must suspend each such run, or let a rename charge twice |
| Count every started step, also after `Permanent` | A declined card would be an effect, so no booking with a compensated hold could be re-driven |
| Commit the name before the function runs | Chosen. It cannot share the previous step's commit, since the name is unknown until that has returned |

The commit precedes the wait for a rate limit's permit, which could otherwise expire during it. So a step that only waits for its permit counts as started.

## The hooks of a failed child

A child's status precedes its `OnAbort`. With the rule alone, a booking with a compensated hold and a charge that timed out needed `--force`, even after the hook had voided the charge.

| Option | Result |
|---|---|
| Delay the status until the hook commits | A failing hook would delay every timeout of the parent |
| Repeat the child on the condition that it is undone | The parent repeats its hold first, and may then take a branch that never reaches the child |
| Send a second status | It needs its own acknowledgement and retention, for every failed child, and it has to wait for the grandchildren too |
| Ask the callee when the answer can change the plan | Chosen. Nothing is stored, the callee asks about its own children in the same way, and other re-drives do not depend on it |

The same answer decides whether a callback's token is renewed. A callee of wire version 6 cannot answer, which counts as an effect.

## Runs of earlier releases

The new step kinds are rows that 6209476b ignores, so they are written before the format gate. The flag `RecordsStarts` says that a run, a failed run or a status follows the rule, and needs format 9.

- A retried step that 6209476b has noted in an open run becomes a started step.
- A run without the flag that was cancelled, terminated or timed out counts as having been in a `Do`.
- Its failed `Do` or child keeps the earlier decisions, since the error may have been that of `MaxAttempts`, or the child may have made a call outside steps. My first version omitted this.
- A `Do` that a shutdown interrupted under 6209476b left nothing. Suspending every open run at its next step would cover that, and would stop each upgrade. So the deploy that upgrades the library must change no steps.

`upgrades/runs-of-6209476b-charge-once` runs six such bookings under each release, with a rollback in between.

## Results

`go test ./internal/testing/paths -run 'OnePath$/seed' -programs 2000 -v` ran 124,267 trials: 72,201 were done, 35,758 refused, 16,181 failed again at a kept error, and 127 were suspended.
None took two branches or repeated an effect. 500 programs with a retention of 3 minutes passed too. Both runs preceded the fixes of the model tester's later finds.

## Cost

6209476b and the first commit of this rule ran alternately, three times each, on four cores of a busy machine with the databases in memory. Each cell has the median and the range.

| `BenchmarkOperations/four_steps`, empty functions, three replicas | 6209476b | With the rule |
|---|---|---|
| Commits per call; per `Do` | 7; 1 | 11; 2 |
| p50 with one client | 3.1 ms (2.0 to 3.2) | 5.0 ms (4.3 to 5.1), or 0.5 ms more per `Do` |
| The same on the shared disk | 15.6 ms (9.2 to 15.7) | 24.3 ms (21.0 to 25.9), or 2.2 ms more per `Do` |
| Calls per second with 256 clients | 9,970 (8,480 to 10,720) | 6,070 (5,660 to 6,240) |
| CPU per call with 256 clients | 219 µs (214 to 243) | 327 µs (309 to 337), or 27 µs more per `Do` |

That is 39% of the throughput of empty steps, and 26% on the shared disk. A prototype had lost 19% on two cores. I have not found the cause of the difference.

A freight booking that pays by card has no `Do`, and one that pays by transfer has one. `testbed run freight --duration 10s` made 5,278 bookings under its faults, and saturated the cores.
It took 14.6 ms of CPU per booking at 6209476b (14.0 to 17.1), and 13.2 ms with the rule (11.9 to 13.6). So the cost is below the noise of that run.

## Wrong guesses

- A started step lasts until the end of its run, so it follows the end of each child. That made a refused child final for a `Do` that only waited for it. A refusal ends the parent at once, so it is exempt.
- A model tester found four re-drives that my first version kept from succeeding: [an aborted child](bugs/redrive-keeps-failure-of-aborted-child.md), [a loop](bugs/redrive-replays-errors-of-retry-loop.md),
  [a returned error](bugs/redrive-replays-error-of-old-child.md) and [a short child](bugs/old-short-child-causes-redrive-refusal.md) of 6209476b. None repeated an effect.
- Generated program 1,900 paid on two branches. Its fallback was outside steps after a permanent error, which is the limit in [the re-drive of a prefix](redrive-prefix.md#the-limit).
  The check now tolerates that only across a re-drive, and only for an enclosing branch.

## What it does not close

Outside work beside steps, or before a `Permanent` return, leaves no record. Refusing each re-drive that would retry a final error is safe, but retrying such an error is what a re-drive is for.
So the diagnosis says "no step has left an effect" of a long handler, and never "without an effect".
