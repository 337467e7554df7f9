# A re-drive waited for signals that had expired

- **Found by:** a model tester, as a lead without a case.
- **Symptom:** A re-drive that never started leaves its signals to the next one. The end of its `FailureRetention` deleted them while its record could still be re-driven, so the next handler would wait for them for ever.
- **Cause:** A missing signal was taken for none.
- **Fix:** Such a re-drive is refused without `--force`.
- **Test:** `TestRedriveIsRefusedAfterItsKeptSignalsHaveExpired`.
