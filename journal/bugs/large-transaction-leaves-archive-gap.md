# A large transaction left a gap in a healthy archive

- **Found by:** a model tester.
- **Symptom:** About every second transaction of 200 to 250 MB caused a gap.
- **Cause:** `limitRetainedEntries` counted part files as memory, and trimmed them as soon as the database was synced.
- **Fix:** Unarchived part files do not count while the archive advances and the disk has space. [The design](../unarchived-entries.md) has the costs.
- **Test:** `TestPartFilesAreRetainedWhileArchiveAdvances`. `testdata/bugs/overload/large-transaction-leaves-archive-gap` is the case.
