# HTTP answered a cancel with `"stopped": true`, and a re-drive then booked

- **Found by:** the model tester `cancels`.
- **Symptom:** The call was a re-drive that had expired before its handler started.
- **Cause:** That of [the lost cancel of a failed call](http-cancel-of-failed-call-is-lost.md). It became reachable when such a re-drive [counted as failed](cancelled-redrive-ends-chain.md).
- **Fix:** The same.
- **Cost:** None besides.
- **Test:** `TestCancelOfExpiredRedrivePreventsAnotherRedrive` and `testdata/bugs/cancels/http-stopped-call-is-redriven` fail without the fix.
