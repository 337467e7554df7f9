# A leftover WAL changed a restored file

**Found by** a model tester (`archive/leftover-wal-changes-restored-file`).

**Symptom.** `restore --to` exited with 0, and SQLite then applied the WAL of a deleted earlier file to the new one, which left 10 of 500 rows.

**Cause.** The output directory was checked only for names that end in `.db`, and the path of `--merge` only for itself.

**Fix.** `backup`, `restore --to` and `restore --merge` share the check of `backup --database`, and name the `-wal` or `-journal` file.

**Test.** `TestNoDatabaseIsWrittenBesideLeftoverJournal`.
