# A drain completed while the key of a re-driven call deduplicated

- **Found by:** the model tester `deadlines`. It is a regression of [the drain with keys of failed calls](failed-call-outlasts-drain-advice.md): a2f3810d refuses this drain.
- **Symptom:** The drain named failed calls, and the operator re-drove them. The next drain completed at once, and after the removal 10 of 20 resubmissions charged again.
  Without the removal, none did. The keys were older than `IdempotencyKeyRetention`, but `Kernel.Drain` promised to refuse while any key is stored.
- **Cause:** `isRetainedOnlyAsFailure` exempts the key of each old failed call, and relies on the check for failed calls. That check omits a call that has a re-drive.
- **Fix:** The exemption excludes a re-driven call.
- **Cost:** The drain then needs `--abandon-keys` for up to `FailureRetention`, as its message says.
- **Tests:** `TestDrainKeepsExpiredKeyOfRedrivenCall`, which fails without the fix, and `testdata/bugs/membership/drain-drops-key-of-redriven-call`.
