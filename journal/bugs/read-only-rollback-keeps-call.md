# The rollback of a read-only nested transaction kept its call

- **Found by:** the model tester `clients`. It is a regression of 87db289d.
- **Symptom:** A GORM transaction with `ReadOnly` made a call and was rolled back. The call charged, although the documents say that a rollback discards it.
- **Cause:** 87db289d ended such a transaction with a commit, since 0579392 silently dropped the rows and calls that a function had written beside it. The kernel cannot tell whether a call belongs to the one or the other.
- **Fix:** If a call, cancel, signal or timer was added while it was open, the rollback fails, and so does the function. Nothing commits.
- **Cost:** Such a function, which 0579392 ran with its call discarded, now gets `statement_denied`. The changelog has the step.
- **Test:** `TestRollbackOfReadOnlyTransactionAfterACallFailsTheFunction`, seen failing without the fix, and `testdata/bugs/sql/read-only-rollback-keeps-call`.
