# A cancel missed the open re-drive behind an evicted one

- **Found by:** a model tester, with `overload/cancel-misses-redrive-behind-evicted-one`.
- **Symptom:** A submitted call and its first re-drive had failed, and other failures evicted that re-drive. A cancel of the first id reported a finished call, and the second re-drive committed its effect.
- **Cause:** The idempotency key kept the first call, but not its re-drives. `readRedriveChain` took an expired call for the end of the chain.
- **Fix:** A re-drive stays for as long as a key keeps the call that leads to it. If a chain is broken all the same, `Tx.Cancel`, the HTTP endpoint and the CLI return `expired`. A purge that meets a broken chain can only cause a refused re-drive. See [the decision](../evicted-records.md).
- **Cost:** Such re-drives do not count towards `FailureRetentionBytes`, like the failed call itself. A cancel of a failed call whose done re-drive has expired now returns `ErrExpired` instead of the outcome "failed".
- **Test:** `TestKeyKeepsTheRedrivesOfItsCall` and `TestCancelReportsExpiredRedrive`. The randomized `TestEvictionKeepsRedrivesAndUnsettledCompensations` evicts records in any order.
