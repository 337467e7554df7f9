# A restart during an outage of the archive left a gap

- **Found by:** a model tester.
- **Symptom:** After 76 MiB of commits and a rolling restart, the whole outage was a gap.
- **Cause:** A rotation overwrote unarchived entries, which were then only in memory.
- **Fix:** A rotation repeats them, or waits. [The design](../unarchived-entries.md) has the costs.
- **Test:** `TestUnarchivedEntriesSurviveRotationsAndRestart` fails without the fix. `testdata/bugs/archive/restart-during-outage-leaves-gap` is the case.
