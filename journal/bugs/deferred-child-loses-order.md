# A re-drive reversed two children with one ordering key

- **Found by:** the model tester `regressions`.
- **Symptom:** A withdrawal ran before its deposit.
- **Cause:** Only the first child was deferred, so its repetition joined the queue behind the second.
- **Fix:** A new or repeated child first ends the deferral of the earlier children with its service and ordering key.
- **Cost:** One more attempt for each repeated predecessor.
- **Test:** `TestRedriveKeepsOrderOfDeferredChild`.
