# One cancelled query made others time out

- **Found by:** the model tester `moves`. It is a regression of 90785a0e.
- **Symptom:** 48 clients repeated a query. After one of them stopped waiting, 12 queries timed out in 15 s. The script has 96 clients, since 48 showed that in only one run of three.
- **Cause:** After an interruption, `queryAdmission` [preferred the newest waiter](slow-query-never-leaves-initial-limit.md) until the queue was empty, which it never is with such clients.
- **Fix:** The next response restores the order of arrival.
- **Tests:** `TestNewestQueryIsAdmittedFromAnInterruptionUntilTheNextResponse`, which fails without the fix, and `testdata/bugs/calls/cancelled-query-starves-waiters`.
- **Cost:** None. 1,117 of the 1,200 slow queries succeeded.
