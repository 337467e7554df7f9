# A restored sibling counted as an answering peer

- **Found by:** a model tester.
- **Symptom:** A service of four instances was restored without `--force` while its only peer was down.
- **Cause:** Any answer satisfied the recovery, also that of a sibling which was being restored and knew no earlier recovery.
- **Fix:** A sibling counts only if its Hello says that it is active.
- **Tests:** `TestRepeatedRestoreInPlaceNeedsTheInstalledTime`, `TestRestoreInPlaceNeedsNoForceBesideRunningSibling`, and the case.
