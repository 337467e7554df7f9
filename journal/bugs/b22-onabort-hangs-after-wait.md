# B22: an `OnAbort` hook hung after a wait

**Found by** the model tester `workflows`.

**Symptom.** If no concurrency slot was free when its call finished, the hook never continued.

**Cause.** A finished run with an attempt had nothing to schedule, so it was not queued for a slot.

**Fix.** It is queued while its attempt waits to resume.

**Cost.** None.

**Test.** `TestOnAbortContinuesAfterWaitOnceSlotIsFree`.
