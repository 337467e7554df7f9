# `OnResult` writes to the former owner of a shard (open)

**Found by** the model tester `waits`.

**Symptom.** `status` approved the copy of the rows while a keyed handler's call was open. Its hook then marked the booking as paid at the old owner.

**Cause.** `HasOpenRuns` counts runs, but not the calls, hooks and timers that they have left. Those would have to inherit the shard of their run.

No fix was attempted.

**Test.** `testdata/bugs/waits/onresult-writes-to-former-owner`.
