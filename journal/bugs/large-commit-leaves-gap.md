# A large migration left a gap in a healthy archive

- **Found by:** a model tester.
- **Symptom:** After a migration of 200 MiB, no time was restorable until a new base copy was complete.
- **Cause:** `limitRetainedEntries` counted part files as memory, and trimmed them as soon as the database was synced.
- **Fix:** Unarchived part files do not count while the archive advances and the disk has space. [The design](../unarchived-entries.md) has the costs.
- **Test:** `TestPartFilesAreRetainedWhileArchiveAdvances`. `testdata/bugs/archive/large-commit-leaves-gap` is the case.
