# A WAL truncation that kept the header was not detected

- **Found by:** reading the limits of [an earlier fix](truncated-wal-confirms-lost-commits.md). A model tester reproduced it.
- **Symptom:** Another program truncated the `-wal` file of a single copy to its header. The kernel confirmed further commits, and after a crash `Open` failed with `corrupt`.
- **Cause:** The check before each commit read only the header, so later frames followed a range of zeros.
- **Fix:** Each commit also reads the end of the previous one, and stops the kernel with `ErrSyncFailed` if that has become zeros. The check now follows the commit's
  write, so a truncation cannot fall between them. The commits that the truncation itself has destroyed stay lost.
- **Cost:** One further read of 16 bytes per commit of a single copy.
- **Tests:** `TestWALTruncatedAfterItsHeaderStopsWriter` and `testdata/bugs/storage/wal-truncated-to-header-loses-commits`, both seen failing without the fix.
