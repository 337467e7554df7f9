# `backup` refused the replica of a node that was rolled back

- **Found by:** the model tester `sectors`. It was a regression of [the check for stale replicas](stale-follower-backup-looks-current.md).
- **Symptom:** After an upgrade and a rollback to 0579392, the new `callkernel backup` refused that node's healthy replicas.
- **Cause:** `PATH-current-lock` outlasted the rollback, and 0579392 never locks it.
- **Fix:** A clean close removes the file. After a crash and a rollback it remains, and the error of `backup` says to delete it.
- **Rejected:** Testing `PATH-lock` to tell a running 0579392 from a crashed node. That test could fail the start of a node with `database_locked`.
- **Replaced:** `backup` no longer copies a stopped replica, and cannot tell one from a replica of 0579392, which [no longer runs beside this release](../mixed-versions.md).
  It refuses both, and names `--allow-stale`. A node of 0579392 is backed up with the command of its own release.
- **Test:** `testdata/bugs/recovery/backup-refuses-rolled-back-node` asserts that.
