# A takeover by the synchronous standby lost a hook

**Found by** a model tester.

**Symptom.** A hook's `COMMIT` waited 30 s for the standby, which then took over. The row stayed `pending`, and the hook never committed.

**Cause.** At the timeout the driver sends a cancel request, which makes the commit visible without the standby. lib/pq even returns nil. The retry found the
row finished, wrote nothing, waited for nothing, and the kernel deleted the result.

**Fix.** An operation counts only if it returns before its context ends. A delivery that changes nothing rewrites a row of `callkernel_slots` in the same
transaction. That covers results with a hook, without one, and of re-drives.

**Cost.** One synchronous write for a repeated delivery.

**Test.** `TestTakeoverAfterInterruptedDeliveryLosesNoResult`, `TestOperationFailsIfItsContextEndsFirst`, `TestGuaranteesHoldThroughTakeoversAndRestores`.
