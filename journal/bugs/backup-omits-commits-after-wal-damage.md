# A backup omitted the commits after a damaged WAL frame

- **Found by:** the model tester `operator`.
- **Symptom:** `callkernel backup` of a crashed single copy exited with 0, and had 10 of 50 confirmed rows.
- **Cause:** SQLite's recovery ends at the damaged frame, and only `Open` checked what follows.
- **Fix:** The backup makes that check too, and also refuses a last commit that needs its parity. It ignores damage behind the index of a running writer, and a WAL that changes
  during the check. That costs two further reads of the WAL.
- **Tests:** `TestBackupDoesNotOmitCommitsAfterWALDamage`, seen failing without the fix, and `testdata/bugs/recovery/backup-omits-commits-after-wal-damage`.
