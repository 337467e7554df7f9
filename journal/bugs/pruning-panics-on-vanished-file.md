# The retention of a directory archive panicked on a file that had just vanished

- **Found by:** the tests of `internal/archive` on two cores.
- **Cause:** `Readdir(1)` returns no entry and no error if the file is gone before its `lstat`, as a temporary file is after its rename. `removeUnusedDirectory` indexed that empty result.
- **Fix:** It reads the next entry.
- **Test:** None forces that timing. The tests with a short retention met it once.
