# An offline VACUUM of every replica stopped the instance

- **Found by:** the model tester `disks`.
- **Symptom:** All three replicas waited for a snapshot. Their files kept their rows.
- **Cause:** `VACUUM` clears the label, so no file had a position in the log.
- **Rejected:** Treating such a file as a restore would choose the first node by name, which can lack the last commit.
- **Failed attempt:** Restoring the label only once no other replica could replace the file failed in a few runs of a hundred. Outdated replicas were reopened first, and
  demoted the only current one.
- **Fix:** A clean close derives SQLite's change counter from the position, and saves the header in `PATH-closed`. `VACUUM` only increments that counter, so it tells this file
  from an earlier copy. A vacuumed file gets its label back, and its pages are replicated as any other program's changes are. One that lacks
  a commit is then replaced.
- **Limit:** Those changes are one entry of at most 256 MiB. A larger file, or one that 0579392 has closed, is not relabelled, so its instance still stops.
  [That is open](vacuum-of-old-replicas-stops-instance.md).
- **Cost:** Three small writes at each close of a replica.
- **Tests:** `TestVacuumedReplicaContinuesFromItsPosition`, `TestVacuumedCopyOfEarlierStateIsNotRelabelled`, and `testdata/bugs/storage/offline-vacuum-stops-instance`, which was
  seen failing without the fix.
