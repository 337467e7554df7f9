# The key of a failed call refused a drain for seven days

- **Found by:** the model tester `operator`. It was a regression of [the check for stored keys](key-repeats-after-instance-removal.md).
- **Symptom:** Long after `IdempotencyKeyRetention`, `drain --abandon-failed` still said to wait for that.
- **Cause:** A key stays as long as its call, which for a failed one is `FailureRetention`. The check counted every stored key.
- **Fix:** The check ignores a key that has left the key log and whose call failed longer ago than both `IdempotencyKeyRetention` and `Retention`. The drain then names the failed calls, or deletes them with `--abandon-failed`.
  The instance stays a former owner until its removal, since it still answers for those keys.
- **Cost:** Once the key log is empty, each check reads the failed calls that have keys, on the writer.
- **Tests:** `TestDrainAbandonsExpiredKeyWithItsFailedCall` and `testdata/bugs/membership/failed-call-outlasts-drain-advice`. Both were seen failing without the fix.
