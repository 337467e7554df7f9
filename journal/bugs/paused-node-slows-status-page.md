# One paused node slowed the status page

- **Found by:** the model tester `ledger`.
- **Symptom:** With one of six nodes paused, the page refreshed after up to 2.1 s instead of 1 s.
- **Cause:** Each new fetch from the silent node delayed the request by `statusWait`, and the page then idled for four times that.
- **Fix:** `Monitor` does not wait for a target whose previous fetch was late, until one succeeds in time. A first version also waited again after a quick failure, and the tester's script still failed.
- **Cost:** After the node resumes, one further refresh shows its previous answer.
- **Test:** `TestMonitorDoesNotWaitForTargetWhosePreviousFetchWasLate`, which failed without the fix.
