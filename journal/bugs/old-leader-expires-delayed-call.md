# A b445def9 leader expires a delayed call before its start

- **Found by:** a model tester.
- **Symptom:** During the upgrade, a call with `WithDelay(3 s)` and `WithTimeout(2 s)` from an upgraded node ended with `deadline_exceeded` after 2 s.
- **Cause:** Both times were forwarded unchanged, and b445def9 counts a timeout from the submission.
- **Fix:** For such a leader, the submitting node adds the delay to the timeout.
- **Test:** `TestTimeoutForEarliestReleaseIncludesDelay`, and `testdata/bugs/upgrades/old-leader-expires-delayed-call`.
