# A re-drive overtook a refund that `OnAbort` had submitted to another instance

- **Found by:** a model, while it fixed forwarded compensations.
- **Symptom:** The re-drive ran while that refund was open or had failed.
- **Cause:** The compensation index is in the database of the instance that owns the key.
- **Fix:** `Submit` stores the id with the failed run, and the takeover asks the owner. Delaying the commit of the hook was rejected: every cancel would
  wait for the refund, which can itself depend on that commit.
- **Cost:** One commit per such `Submit`, at least one second for such a re-drive, and format 7.
- **Test:** `TestRedriveWaitsForCompensationOfAnotherInstance`.
