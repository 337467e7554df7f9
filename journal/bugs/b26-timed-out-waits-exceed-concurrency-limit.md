# B26: attempts whose waits timed out ignored the concurrency limit

**Found by** the model tester `workflows`.

**Symptom.** Up to 30 attempts worked at once under a limit of 2.

**Cause.** A wait whose context had ended continued without a free slot.

**Fix.** It queues for a slot like any other, in steps and in `Method.Wait`.

**Cost.** At the limit, such a wait returns later than its context's deadline.

**Test.** `TestAbandonedWaitContinuesOnlyWithSlot`.
