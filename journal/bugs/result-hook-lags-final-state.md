# A final state committed before its `OnResult`

- **Found by:** a model tester, with `calls/result-hook-lags-final-state`.
- **Symptom:** If the hook read another call, about 1% of the snapshots showed a done charge of an unpaid booking.
- **Cause:** A hook that read an unconfirmed call was discarded and postponed, while the final state stayed in the transaction.
- **Fix:** The deferred outcomes are applied, and the hook runs again in the same transaction. If the other call is still unconfirmed, the transaction is rolled back, and the final status waits. See [the decision](../held-results.md).
- **Not changed:** A call that ends without a status, as by the cancel of an unsent call, still commits before such a hook.
- **Test:** `TestFinalStateCommitsWithHookThatReadsDeferredOutcome` and `TestFinalStateWaitsForHookThatReadsInheritedCall`. The simulator's scenario `early-results` now reads calls in a hook; seed 12 fails without the fix.
