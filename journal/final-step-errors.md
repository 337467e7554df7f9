# An error that the handler gets is final

## Problem

At b445def9 a step returned every error to its handler, and saved it first. If the handler then returned that error, the kernel erased it and retried the step.
So the kernel had to guess from the returned error whether a fallback had run. Each report added a case to that guess: wrapped errors, quoted text, collected errors,
calls outside steps, and a rule for stalled runs. The four files that held it had 511 lines, and two known issues still charged twice.

A third double charge was not listed. A deploy ended an attempt during a `Do` that had charged. `Do` returned `ErrAttemptEnded`, which was not saved, and the handler took its
fallback outside steps. The next attempt then completed the charge.

## Rule

A step returns only an error that every later attempt gets too, or after which no attempt follows. Any other error is retried, and the step does not return.
What the handler returns selects nothing. Temporal, Restate and DBOS also retry inside the step and record one outcome.

## How a step does not return

| Option | Result |
|---|---|
| Return `ErrAttemptEnded` with a cancelled context | The state before. A fallback that ignores its context charges |
| A private panic, as in the prototype and in Restate's Go SDK | A `recover` around the step turns it into an error, and the fallback runs. A panic of the step's own function had the same flaw, so it is now an error of the step |
| `runtime.Goexit` | Chosen. Deferred functions run, and `recover` sees nothing |
| Retry in place, without ending the attempt | It does not cover deploys, so it would be a second mechanism. It also cannot retry a step whose context has a deadline, and it holds the handler's locks through an outage |

The prototype had rejected `Goexit` because `iter.Pull` propagates it to the simulator's event loop. That was avoidable: the exiting task yields once more from its last
deferred function, and a goroutine that is then discarded resumes it.

## Steps on other goroutines

b445def9 allowed them, one at a time. The kernel cannot end the handler from there.

| Option | Result |
|---|---|
| Panic | It ends the process |
| `Goexit` on that goroutine | `errgroup.Wait` returns nil, so the handler continues as after a success |
| Return the error | Each plain error would reach the handler unsaved, which is worse than b445def9 |
| Refuse such steps | It breaks documented programs, and the refusal is itself an unsaved error |
| Block at each retry | Two goroutines leak per retry, for the length of an outage |
| Retry in place, and block only if the attempt is replaced | Chosen. A deploy, a failover, an attempt timeout or a suspension leaks that goroutine, with any lock that it holds. The kernel logs it and releases the attempt |

## Waits

The end of a wait's context is final, since handlers use it as a timeout with a fallback. A final error is `Permanent`, so returning it would fail a refund or a run past
`DisableCancel`. Those runs retry it instead.

## What a model tester found afterwards

- `DisableCancel` and `ReportProgress` still returned the end of a replaced attempt. A handler took that for a cancel and released a hold, and the next attempt was done without it.
  They now end the attempt like a step. `ReportProgress` still returns inside a `Do` and on other goroutines, where it selects no branch and blocking would leak each heartbeat.
- The error of overlapping steps was not saved. In the next attempt the first step was replayed at once, so the second ran after its fallback, and both charged. It now fails the call.
- A step that blocks on another goroutine keeps the locks of its handler, even deferred ones. That is a known issue. With 400 such runs in an outage, 16 restarts of the other
  nodes took one process from 546 to 2,115 goroutines, and from 14 to 28 MiB of heap.

The tester then ran six processes through kills, deploys, outages, cancels, interrupted bulk cancels and re-drives, twice from b445def9 with takeovers in both directions.
None of 3,984 calls in four runs charged twice, lost a refund or a hook, or stayed open. Four cancels missed a re-drive while b445def9 nodes still ran, which is that release's behaviour.

## Runs of b445def9

No stored field is new, so both releases can run an instance in turn.

- An erased error keeps the sequence numbers of its first save and of its erasure. If a `Do` or child lies between them, the run is suspended before the retry.
  The prototype refused the re-drive of such a failed run, which left only `--force`. The same suspension serves both, and `DeclareAddedStep` ends it.
- A saved error that is not permanent is replayed as it was. The prototype made it `Permanent`, which would have failed a refund that had collected errors.
  A run that returns it would be retried for ever with the text of a past outage, so it is suspended with the way forward.
- A fallback outside steps after an erased error left no record. Neither release can know of it. Suspending at every erased error was rejected: each ordinary retry leaves one,
  so each such run, and each re-drive of an old failure, would wait for a deploy with a declaration. b445def9 itself repeats that step after its backoff, so the suspension would rarely prevent a charge.

`upgrades/runs-of-b445def9-charge-once` runs nine handlers under each release, and moves their instance from b445def9 to this release, back, and forward again.

## Cost

A business error has to be `Permanent`, and a lock has to be released with `defer`. Each wait that parks reads its goroutine's stack once, to find out whether it is the handler's.
[Unlimited retries](unlimited-retries.md) and [the re-drive of a prefix](redrive-prefix.md) landed in the same commit. Together they add 591 lines of product code and delete 1,094.
