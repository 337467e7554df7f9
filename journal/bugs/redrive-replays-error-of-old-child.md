# A re-drive replayed the error that a run of 6209476b had returned from its child

- **Found by:** a model tester. It was a regression of [started steps](../started-steps.md).
- **Symptom:** A parent had returned its child's `attempt_timeout` or `terminated`. After the upgrade, each re-drive failed with that error.
- **Cause:** The code alone marked the run as stopped in a `Do`.
- **Fix:** A cancel or a termination counts only if its message is that of the run's own. An attempt timeout or a crash of a child does not count unless the parent has `MaxAttempts`, with which its own `Do` leaves the same record.
- **Test:** `TestRedriveOfEarlierReleaseRepeatsChildWhoseErrorItsHandlerReturned`.
