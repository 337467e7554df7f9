# A recovered caller sent a call that PostgreSQL had as cancelled

**Found by** a model tester.

**Symptom.** A delayed call was cancelled after the backup of its caller. After the recovery, `resolve --state pending` charged, and the row stayed `cancelled`.

**Cause.** The cancel had left the outbox, and the recovered kernel lacked it.

**Fix.** Before the relay replaces the cursor, it adds a cancel for each call of the kernel whose row is cancelled. No relayed call is sent until then.

**Test.** `TestRecoveredKernelGetsCancelThatItHasLost`.
