# `calls show` said that a charge was not undone after its refund was re-driven and done

- **Found by:** the model tester `cancels`.
- **Symptom:** The timeline had only the failed refund, which invites a second one.
- **Cause:** The trace did not follow `RedrivenAs`.
- **Fix:** It lists the re-drives of a compensation, and the latest decides the diagnosis. If that record is not found, the diagnosis says so.
- **Cost:** One lookup per re-drive.
- **Test:** `TestDiagnosisFollowsFailedRefundAndItsRedrive/hook` fails without the fix.
