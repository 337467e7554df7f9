# A re-drive reused the callback token of an aborted child

- **Found by:** a model tester.
- **Symptom:** A child's `OnAbort` voided a transfer, and the re-drive gave the second transfer the same token. The webhook of the first completed the wait.
- **Cause:** A child's status precedes its hooks, so the parent took every failed child's work for standing.
- **Fix:** The re-drive [asks the callee](../started-steps.md#the-hooks-of-a-failed-child). It renews the token if all work is undone, keeps it if none is, and is refused otherwise.
- **Cost:** Such a re-drive starts a second later, and waits while that callee is down.
- **Test:** `TestRedriveRenewsTokenOnlyIfFailedChildIsUndone`.
