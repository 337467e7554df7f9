# A second snapshot needed space for three databases

- **Found by:** the model tester `disks`, in the fixes of this release.
- **Symptom:** A follower that was killed before it had verified a snapshot repeated `disk_full`.
- **Cause:** The fix of A1 kept the replaced file beside the unverified snapshot and the next one.
- **Fix:** 8ac6036; see [A1](a1-stale-page-destroys-replicas.md).
- **Test:** `TestSecondSnapshotNeedsNoSpaceForThirdCopy`.
