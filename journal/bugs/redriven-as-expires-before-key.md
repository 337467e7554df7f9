# `RedrivenAs` led to an expired call

- **Found by:** the model tester `workflows`, by reading.
- **Symptom:** A client that resubmitted its key after an hour got the failed call, and `ErrExpired` for the re-drive that was done.
- **Cause:** The key protects only the first call.
- **Fix:** The re-drive of a keyed call is kept for `FailureRetention`.
- **Cost:** It counts towards `FailureRetentionBytes`.
- **Test:** `TestRedriveOfKeyedCallOutlastsRetention`.
