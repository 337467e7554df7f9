# A repeated restore ignored its new time

- **Found by:** a model tester.
- **Symptom:** `restore --in-place --at T1` failed after the installation. Its repetition with T2 exited with 0 and the state of T1.
- **Cause:** The installed file did not record its time.
- **Fix:** A download stores the requested time and the reached one in the text of its fence, which every format has. The command passes its own time to the recovery, which refuses another one,
  also the end of the archive or a backup file. Files from `--to` have no such text, since an operator chooses them as backups.
- **Cost:** A repetition with an age such as `10m` is refused, and names the exact time. Backup files beside `--at` need `callkernel recover`. A node of 6209476b checks nothing.
- **Tests:** `TestRepeatedRestoreInPlaceNeedsTheInstalledTime`, and the case.
