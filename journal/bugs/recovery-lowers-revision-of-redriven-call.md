# A recovery lowered the revision of a re-driven call

- **Found by:** the model tester `records`. It is a regression of c5ca1e78.
- **Symptom:** A client saw revision 6 of a failed call, and revision 5 after the documented restore.
- **Cause:** A re-drive raises the revision of the failed call. A recovery raised only those of open calls.
- **Rejected:** Rewriting every failed call in the recovery's one transaction, which can be as large as `FailureRetentionBytes`.
- **Fix:** A failed or cancelled call is reported with a revision in the range of the database's generation. No record changes.
- **Remains:** It applies from format 7 on, since a 0579392 leader would report the lower number again. By reading, a second recovery of one backup within one generation can still lower it.
- **Cost:** A `View` or a search reads the instance's metadata once for each such call.
- **Test:** `TestRecoveryDoesNotLowerTheRevisionOfARedrivenCall`, seen failing without the fix, and `testdata/bugs/recovery/recovery-lowers-revision-of-redriven-call`.
