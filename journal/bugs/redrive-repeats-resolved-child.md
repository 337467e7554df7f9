# A re-drive dropped the resubmission mark of a child

- **Found by:** the model tester `records`.
- **Symptom:** A child was sent again after its instance was lost, and failed. Its re-drive repeated the lost charge, which was never in doubt.
- **Cause:** A child's metadata came only from the handler's new request.
- **Fix:** The re-drive of a child copies the mark.
- **Cost:** None.
- **Test:** `TestRepeatedChildInheritsResubmissionMark` fails without the fix.
