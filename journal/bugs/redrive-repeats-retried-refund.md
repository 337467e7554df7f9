# A re-drive by filter repeated an expired refund that its hook had replaced

- **Found by:** the model tester `sagas`. It was a regression of [the report of expired refunds](expired-refund-is-lost.md).
- **Symptom:** `OnResult` answered the expiry with a credit, and `callkernel redrive FILTER` then refunded too.
- **Cause:** Filters selected every expired compensation, which 0579392 treats as final.
- **Rejected:** Treating it as settled once its hook has made a call would hide a refund whose hook only alerts.
- **Fix:** Only its id re-drives an expired compensation. `status` still reports it, and its advice names the hook.
- **Cost:** A drain no longer fails because of one, and the status page has no button for it.
- **Limit:** A compensation that has failed needed [another fix](filter-redrives-replaced-refund.md). `calls show` omits the replacement.
- **Test:** `TestExpiredCompensationIsReportedAndRedriven`, and `testdata/bugs/redrive/redrive-repeats-retried-refund`.
