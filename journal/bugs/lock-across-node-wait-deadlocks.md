# A lock across a wait through a `Node` stopped its method

**Found by** the model tester `waits`. A regression of 3b40229a.

**Symptom.** 0 of 10 calls finished under `WithConcurrencyLimit(4)`, although the awaited call was done.

**Cause.** The waiter released its slot. New attempts took every slot and blocked on its lock, so it could not continue.

| Option | Outcome |
|---|---|
| Resume an ended wait above the limit | By analysis, it breaks the bound that [B26](b26-timed-out-waits-exceed-concurrency-limit.md) restored |
| Release the slot only for a call of the attempt's method | The script passed, but a wait that needs the method through another one deadlocks again |
| Keep the slot while fewer than half of the slots are kept | Chosen. The other half serves the awaited calls |

With one lock or pool, a waiter releases its slot only while another holder keeps one, so some attempt can always proceed.

**Cost.** Waits through a `Node` occupy up to half of the slots. In 0579392 they could occupy all. [One case remains](lock-holder-loses-only-slot.md).

**Tests.** `TestHandlerHoldsLockAcrossWaitThroughNode` and `testdata/bugs/calls/lock-across-node-wait-deadlocks` failed without the fix.
`TestWaitsThroughNodeLeaveSlotsForAwaitedCalls` checks the other half.
