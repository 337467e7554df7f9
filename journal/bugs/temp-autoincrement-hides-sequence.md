# A TEMP table with AUTOINCREMENT hid the permanent sqlite_sequence

**Found by** a model tester (`sql/temp-autoincrement-hides-sequence`).

**Symptom.** After one function had created such a table, a later `UPDATE sqlite_sequence` succeeded and changed nothing.

**Cause.** SQLite creates `temp.sqlite_sequence` for it, and refuses to drop that. The cleanup at the end of a function skipped every `sqlite_` table, so the `sqlite_stat1` of an `ANALYZE temp` stayed too.

**Fix.** The cleanup drops the statistics tables. It renames `sqlite_sequence` in the `TEMP` schema, with the defensive mode suspended for that script, and then drops it. A refusal would have broken every
program that uses such a table. `PRAGMA writable_schema = RESET` was not used, since it also reloads the main schema and reconnects its virtual tables.

**Test.** `TestInternalTemporaryTablesHideNoPermanentOnes`.
