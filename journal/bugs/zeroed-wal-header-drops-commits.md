# A zeroed WAL header dropped all its commits

- **Found by:** the model tester `operator`.
- **Symptom:** A single copy started without 50 confirmed rows after the first sector of its WAL had become zeros.
- **Cause:** `CheckWAL` took a header of zeros for an empty WAL.
- **Fix:** The header is synced before any frame, so content after a header of zeros is `corrupt`. That also reports a WAL that was emptied under a running kernel, at the next `Open`.
- **Tests:** `TestZeroedWALHeaderIsCorrupt`, seen failing without the fix, and `testdata/bugs/storage/zeroed-wal-header-drops-commits`.
