# Successful refunds evicted a failed one

- **Found by:** the model tester `cancels`. It was a regression of [an earlier fix](redrive-trusts-expired-compensation.md).
- **Symptom:** After 4,000 refunds with idempotency keys, the only failed refund was deleted, and `callkernel status` exited with 0.
- **Cause:** Every done compensation with a key counted towards `FailureRetentionBytes`, since its instance could not tell whether a re-drive would look it up.
- **Fix:** `Submit` marks the calls that `OnAbort` of a failed or resumable run sends to another instance, and only those are kept once done.
  Their number follows that of failed runs, which have always shared the limit, so they are not evicted earlier than other entries.
- **Cost:** One flag in the forwarded request and in the call, under database format 7.
- **Test:** `TestDoneCompensationsDoNotEvictFailedCall` fails without the fix, and `TestRedriveFindsDoneCompensationOfAnotherInstanceAfterRetention` without the mark.
