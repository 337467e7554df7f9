# An expired child of a re-drive stopped its instance for good

- **Found by:** a model tester, with `overload/expired-child-of-redrive-stops-instance`.
- **Symptom:** A compensated child expired while the re-drive that was to repeat it was open. Each node in turn stopped with "an index refers to the missing call", and discarded its intact replica.
- **Cause:** The step named that child, to find its instance, but the re-drive had not adopted it. `loadCall` reports a missing record as corruption. The id of an awaited compensation could expire in the same way, during a pause.
- **Fix:** Both lookups accept an expired call. A missing row also no longer discards a replica. See [the decision](../evicted-records.md).
- **Test:** `TestRedriveRepeatsCompensatedChildThatHasExpired`, `TestTracesAcceptExpiredAwaitedCompensation`, `TestMissingRowIsReportedAsInconsistent` and `TestInconsistentRowsAreNoDamageOfReplica`.
