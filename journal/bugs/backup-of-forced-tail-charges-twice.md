# The backup of a forced replica charged twice

- **Found by:** the model tester `operator`, from the code. The fixer of [the forced replica's own case](forced-uncommitted-tail-charges-twice.md) reproduced it after that fix.
- **Symptom:** A replica with an uncommitted log entry was forced and backed up. After a restore and a recovery of that backup, `resolve --state pending` repeated a charge.
- **Cause:** The recovery took every backup for a prefix of the lost history.
- **Fix:** The first engine after a force stores `ForcedFileIdentity`, until the database is confirmed or recovered. A backup turns that into a fence, which its recovery recognizes.
  Both are values of existing fields, so the format is the same.
- **Cost:** The backup of a quarantined, forced replica always needs a recovery.
- **Limits:** The mark is missing if 0579392 leads the forced instance or takes the backup, and in a backup that is taken during the recovery.
- **Tests:** `TestBackupOfQuarantinedReplicaRecordsTheForce` and `testdata/bugs/recovery/backup-of-forced-tail-charges-twice`. Both were seen failing without the fix.
