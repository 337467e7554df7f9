# A canary that was rolled back blocked a drain

- **Found by:** the model tester `ledger`.
- **Symptom:** `drain` waited for "a timer or delayed call", which no listing showed and no command could end. By the code, that lasted for `IdempotencyKeyRetention`.
- **Cause:** The canary had submitted calls before it knew its hooks. Their deferred hooks are entries of `TimerIndex`, which the drain took for timers.
- **Fix:** The drain names the call, the cause and the ways forward. `--abandon-deferred-hooks` and `Kernel.AbandonDeferredHooks` end the wait.
- **Rejected:** Ending it by default, or with `--abandon-keys` as the first script expected. The instance cannot tell a canary without a hook from one that adds it, and would then lose an `OnResult`
  without having been told to. The script now passes the new flag if the drain names it.
- **Cost:** The wait still needs an operator. While a drain waits for timers, each check reads one more record.
- **Tests:** `TestDrainNamesAndAbandonsDeferredHook` and `testdata/bugs/upgrades/rolled-back-canary-blocks-drain`. Without the fix, the test failed on the message and the first script on the drain.
- **Later:** A [declaration](../declared-result-hooks.md) has replaced deferred hooks, the flag and the Go test. The script expects the first drain to complete.
