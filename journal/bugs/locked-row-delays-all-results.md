# One locked row delayed all results

**Found by** a model tester.

**Symptom.** While one hook waited for a lock of the application, every other result took 29.5 s.

**Cause.** A round of deliveries waited for its slowest one.

**Fix.** Each delivery is started and recorded by itself. A hook waits for a lock for at most 250 ms, except for retries in a quarter of `MaxTransactions`.
Hooks leave another quarter to handlers.

**Cost.** 12 concurrent hooks by default instead of 16. A hook can get the error `55P03`, and is then retried.

**Test.** `TestHooksThatWaitForLockDelayNoOtherCall`.
