# A backup after the incomplete recovery of a forced replica charged twice

- **Found by:** the model tester `deadlines`, from the code.
- **Symptom:** A replica with an [uncommitted log entry](forced-uncommitted-tail-charges-twice.md) was forced, recovered while the callee was down, and backed up.
  After a restore and a complete recovery of that backup, `resolve --state pending` repeated a charge.
- **Cause:** The first recovery ended the [mark of the force](backup-of-forced-tail-charges-twice.md), although it had not judged the calls to that callee.
- **Fix:** The recovery of a backup treats each call that an earlier recovery has left with `RiskOfUnlistedRun` like the call of a replica. That needs no stored field.
- **Cost:** Such a call can need `--force` although no replica was forced. It needed that before the backup too.
- **Limit:** If the backup is restored as a single copy, and its first recovery misses the callee again, the repetition does not know that it was a backup.
- **Tests:** `TestBackupAfterIncompleteRecoveryKeepsPossibleDuplicateInDoubt` and `testdata/bugs/recovery/backup-after-incomplete-recovery-charges-twice`. Both were seen failing without the fix.
