# The recovery report called effects lost that remain in PostgreSQL

**Found by** a model reviewer.

**Symptom.** The report listed done calls of `HandleTx` as lost effects, which the manual says to enter again.

**Cause.** The report knew only the instance's own database.

**Fix.** The report has `uses_postgresql`, and the command prints what that means above the lists. It does not tell the methods apart, since a recovery runs
without the handlers, and an instance without a backup lacks the flag.

**Test.** `TestRecoveryReportSaysThatEffectsRemainInPostgreSQL`.
