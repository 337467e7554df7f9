# A re-drive used a child without `Child.ID`

**Found by** reading the fixes for deferred children. The model tester `embedding` reproduced the first as `stored-child-id-defeats-cancel`.

| Symptom and cause | Fix | Test, which fails without it |
|---|---|---|
| A `Do` had saved the id of a deferred child. Its cancel was confirmed, and `Child.Wait` then repeated it | A deferred child with a cancel of the application is kept | `TestCancelBySavedIDKeepsDeferredChild` |
| The saved id of a repeated child led to the cancelled call, so a fallback ran beside the new one | A cancel or read of that call with the attempt's context suspends the run | `TestRedriveThatUsesSavedIDOfRepeatedChildIsSuspended` |
| A call of a transaction overtook a deferred child with its ordering key | It ends the deferral, as a child does | `TestCallOfTransactionKeepsOrderOfDeferredChild` |

**Rejected.** Replacing the id in saved results would miss ids in the service's rows.

**Cost.** Each status read of a re-drive's handler asks the writer once more. A handler that reads the old call on purpose needs another context.
