# A call failed because of a row that was never committed

**Found by** the model tester `clients`.

**Symptom.** With `ON CONFLICT ROLLBACK`, a handler failed for good over a row of an `Update` in the same batch, whose rerun then failed.

**Cause.** The error of a function that aborted the batch was kept, while the work that it had seen was rolled back.

**Fix.** Such an operation or handler runs again at the start of a transaction, and only its error from there counts. A hook is retried anyway, and an oversized function is not repeated.

**Cost.** One more execution and commit per such abort.

**Test.** `TestAbortingHandlerDoesNotFailBecauseOfUncommittedRow`.
