# An operator's read of a damaged page stopped a kernel from `Open`

- **Found by:** a model tester.
- **Symptom:** Four healthy snapshots were discarded in a row, and the kernel advised restoring a backup.
- **Cause:** The damage was reported through a `View`, which such a kernel repeats on each next engine.
- **Fix:** It is reported only to the engine that had the file when the read began.
- **Tests:** `testdata/bugs/storage/operator-query-on-damage-stops-open-kernel`, which CI runs.
