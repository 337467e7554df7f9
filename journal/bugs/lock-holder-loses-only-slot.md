# A lock holder that has released its slot cannot continue (open)

**Found by** reading the limits of [a fix](lock-across-node-wait-deadlocks.md).

**Symptom.** A method with `WithConcurrencyLimit(1)` stops if its handler holds a lock across `SubmitAndWait`. 0579392 kept the slot in that wait. By reading, a higher
limit stops too if the wait is one that always releases the slot, or if there are several locks and over half of the slots belong to waiters.

**Cause.** The next attempt takes the slot and blocks on the lock.

**Why it stays open.** The kernel cannot tell an attempt that blocks from one that works, so resuming the waiter could exceed the limit. Keeping the only slot was
tried, and deadlocks a wait whose call needs the method through another one. Lending the slot only to runs that a trace from the waiter reaches was not attempted.

**Test.** `testdata/bugs/remaining/lock-holder-loses-only-slot`, which is expected to fail.
