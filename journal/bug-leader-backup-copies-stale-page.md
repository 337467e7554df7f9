# The backup of a leader copies a stale page (open)

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** A backup lacks confirmed rows, although the command succeeded. It happens when the leader's disk returns an old page that no
  verification has found yet. Keep several backups, from different nodes.
- **Cause:** `backup` verifies each page's own checksum, which an old page passes.
- **Fix:** Open, and not attempted for this input.
- **Test:** `testdata/bugs/remaining/leader-backup-copies-stale-page`, which is expected to fail.
