# A WAL truncation that keeps the header is not detected (open)

- **Found by:** reading the limits of [an earlier fix](bug-truncated-wal-confirms-lost-commits.md). A model tester reproduced it.
- **Symptom:** A single copy confirms commits, and its next `Open` fails with `corrupt`. It happens when another program truncates its `-wal` file but keeps the header, and the process then crashes. Let no program truncate that file.
- **Cause:** The check before each commit reads only the header, so later frames follow a range of zeros.
- **Fix:** No fix was attempted.
- **Test:** `testdata/bugs/remaining/wal-truncated-to-header-loses-commits`, which is expected to fail.
