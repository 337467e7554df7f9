# A re-drive charged again after its failed refund was evicted

- **Found by:** a model tester, with `overload/evicted-failed-refund-lets-redrive-charge-twice`.
- **Symptom:** A refund failed permanently while `OnAbort` of its booking was retried, and other failures exceeded `FailureRetentionBytes`. The re-drive then charged a second time.
- **Cause:** `releaseFailedCall` deleted the entry of the refund in `CompensationIndex`, and a missing entry meant "done". That assumed that the failed run expires first, but its retention starts only after `OnAbort`.
- **Fix:** The release stores the id of the unsettled compensation in `callkernel_released_compensations`, and `FindCompensation` returns it. Only a re-drive of the compensation deletes the row. That covers the expiry by time, calls that `OnAbort` makes with `Update`, and lookups from other instances. See [the decision](../evicted-records.md).
- **Cost:** One row, of about 30 bytes, stays for each such compensation. It needs database format 9.
- **Test:** `TestRedriveIsRefusedAfterItsFailedCompensationHasExpired`. The randomized `TestEvictionKeepsRedrivesAndUnsettledCompensations` evicts records in any order.
