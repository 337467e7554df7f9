# `calls show` said "was undone" although the refund had failed

- **Found by:** the model tester `cancels`.
- **Symptom:** The refund was made by a timer of `OnCompensate`, or by the `OnResult` hook of a first compensation.
- **Cause:** The inspector scanned only up to the commit that closed the undone call.
- **Fix:** It adds the entries of the compensation index, also of the instances to which `OnAbort` has submitted a call. A compensation whose hook is pending counts as open.
- **Cost:** One index lookup per finished call of a trace. A later compensation that is done is still not listed.
- **Test:** `TestDiagnosisFollowsFailedRefundAndItsRedrive/timer` fails without the fix.
