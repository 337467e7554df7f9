# A re-drive that waited for PostgreSQL ignored its cancel

**Found by** a model tester.

**Symptom.** The re-drive of a failed `HandleTx` call committed 3 s after its cancel.

**Cause.** It inherited the point of no return of the failed run, which had no effect.

**Fix.** The re-drive of a transactional handler without steps does not inherit it. A run whose ticket is lost saves a step, so it neither counts as without an
effect nor loses that point.

**Test.** `TestCancelStopsRedriveThatWaitsForPostgreSQL`, `TestOnlyVoidedTicketProvesThatTerminatedRunHasNoEffect`.
