# B28: suspicions about cancels and compensations

**Found by** the model tester `workflows`, by reading.

**Symptom.** A test confirmed each of them.

**Cause.** See the table.

**Fix.**

| Fault | Now | Test |
|---|---|---|
| A re-drive booked what a committed cancel was meant to stop | It needs `Force` | `TestRedriveAfterCommittedCancelNeedsForce` |
| A re-drive forgot `DisableCancel` | It inherits that with the steps, unless a hook has undone work | `TestRedriveKeepsPointOfNoReturn` |
| A compensation failed with `deadlock` | It overtakes the call that waits for it | `TestCompensationInOrderingCycleOvertakes` |
| A compensation failed at a callee with a lower `MaxPayloadBytes` | It is offered again | `TestCompensationWaitsForHigherPayloadLimit` |
| An old node skipped a new `OnAbort` | See B8 | `TestUndoHooksOutlastCancelUnderRollback` |

**Cost.** One flag per failed run, in format 7. A compensation in a wait cycle runs out of order. A cancel that arrives before a re-drive has taken the steps over still stops it.

**Test.** See the table.
