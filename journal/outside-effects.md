# Outside effects in the freight example

## Problem

A charge at a payment provider cannot join a transaction. The audit requires that a booking that is
not confirmed has no charge, net of refunds, at the provider too. An idempotency key prevents a second
charge, but not a first one for a call that is then cancelled.

## Options

Each variant ran under `go test ./examples/freight -run TestBookingsSurviveFaults -seeds 1000`, in
which the simulated provider applies a request even if its sender has crashed or given up.

| Variant | Result |
|---|---|
| A new key per attempt (no cancels; kept as `TestChargeWithoutIdempotencyKeyFailsSimulation`) | Double charge at seed 4 |
| The run's key, no undo | A cancelled booking keeps its charge at seed 1 |
| Key, and `OnAbort` refunds the charge if the provider has it | The same at seed 10: the refund overtakes the charge |
| Key, and `OnAbort` refunds the charge or blocks the key | 1,000 seeds pass |
| Key, and `DisableCancel` before the charge; no `OnAbort`, no blocked keys | 1,000 seeds pass |

`OnAbort` waits until the attempt has returned, which looks sufficient and is not: the attempt returns
when its context ends, while its request is still in transit. No kernel can close that gap, so either
the provider orders the two requests or the charge must not be abandoned.

The example uses the fourth variant, because its charge can be cancelled while the provider is down,
and fails after its retry limit. The fifth needs nothing from the provider, but charges and then
refunds a customer who cancelled during an outage. The tutorial names both.

## A cancel that comes too late

`Cancel` marks the booking in the transaction of `tx.Cancel`, and `OnResult` undoes a done call whose
booking has that mark. Without this branch, seed 53 leaves a booking confirmed after an acknowledged
cancel. I did not use `WaitCancel` for it: the undo would then depend on a goroutine that a crash loses.

The booking's row stores its confirmation, and releases are routed by key rather than by
`WithSameInstanceAs`. Both `GetResult` and that option need the call's record, and a customer can
cancel long after its retention has ended.

## Real processes

`testbed run freight` reuses the example's processes and its audit. Two choices were not obvious:

- Customers choose their moment by watching the HTTP status stream, not by a random delay, because
  the first two stages last only milliseconds. Each stage gets about 800 cancels per run.
- The run ends with `Drain`, callers first. Customers see their final state before the compensations
  have run, so an audit at that moment would report refunds that are merely pending.
