# Held relayed calls blocked the kernel's own calls

**Found by** a model tester. This was a regression from [the gate for cancels](cancel-before-start-still-charges.md).

**Symptom.** 1,500 relayed calls became due during an outage of PostgreSQL. A call of the same method from a transaction of the kernel then waited too.

**Cause.** A held call kept its credit, so the method's window filled.

**Fix.** A held call gives its credit back, and later waits for it like a resend. That moves calls from the backlog into memory, so it applies to the first 20,000.
Beyond those, the window still fills.

**Test.** `TestHeldCallsLeaveCreditToCallsOfKernel`.
