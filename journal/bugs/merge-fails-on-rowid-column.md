# `restore --merge` failed on a column named `rowid` or `oid`

- **Found by:** a model tester.
- **Symptom:** The command exited with 1 for an R*Tree table. A merged file could also have the shadow tables of one instance.
- **Cause:** Each column was added with `ALTER TABLE`, which refuses those names. SQLite did not recognize the shadow tables of the attached file.
- **Fix:** A table is created with all its columns, and copied if a later instance has more. A connection of its own lists the tables of each source.
- **Tests:** `TestMergedFileHasRowidColumnsAndNoShadowTables`, and the case.
