# A refund that its deadline cancelled was lost silently

- **Found by:** the model tester `cancels`.
- **Symptom:** `callkernel status` exited with 0, and even `redrive --force` refused the call.
- **Cause:** Reports and re-drives covered only failed compensations.
- **Fix:** `CallRecord.IsFailure` includes a compensation of a hook that has expired. Its callee already keeps the steps of such a run.
- **Cost:** `status` reports it until it is [re-driven by its id](redrive-repeats-retried-refund.md) or cancelled.
- **Test:** `TestExpiredCompensationIsReportedAndRedriven` fails without the fix.
