# The backup of a paused follower looks current (open)

- **Found by:** reading the limits of [an earlier fix](bug-stale-follower-backup-looks-current.md). A model tester reproduced it.
- **Symptom:** `callkernel backup` omits confirmed commits without a warning. It happens on a follower whose process is paused. Check that `callkernel status` exits with 0 before a backup.
- **Cause:** A paused process keeps the lock that marks its replica as current.
- **Fix:** No fix was attempted.
- **Test:** `testdata/bugs/remaining/paused-follower-backup-looks-current`, which is expected to fail.
