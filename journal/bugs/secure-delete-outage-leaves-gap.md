# With SecureDelete, a short outage and a restart left a gap

- **Found by:** a model tester.
- **Symptom:** After an outage of two minutes with one call and a rolling restart, the whole outage was a gap.
- **Cause:** The erasure emptied both files of the log, whatever the archive had.
- **Fix:** It keeps unarchived entries unless a purge follows them. [The design](../unarchived-entries.md) has the costs.
- **Test:** `TestUnarchivedEntriesSurviveErasureAndRestart` fails without the fix, and `TestUnarchivedEntriesAreErasedAfterPurgeOrUpload` checks the erasure. `testdata/bugs/archive/secure-delete-outage-leaves-gap` is the case.
