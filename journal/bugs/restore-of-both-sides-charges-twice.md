# A restore of PostgreSQL and of the caller charged twice

**Found by** a model tester.

**Symptom.** The older backup of PostgreSQL had a call in its outbox that the recovered kernel had already sent.

**Cause.** A lower batch number counted as a rollback only within one incarnation.

**Fix.** A lower number proves a rollback in any incarnation. So does another incarnation once this one has committed a batch: a recovery lowers the number, so
a later restore can bring back a higher one. If the kernel's backup is the older one, the state equals that of a kernel that has never sent the call, so the
manual has a statement that marks the restore.

**Test.** `TestRestoreOfBothSidesRepeatsNoCall`, `TestRestoreToEarlierIncarnationRepeatsNoCall`.
