# "Move a database" yielded no WAL from a tar archive

- **Found by:** the model tester `files`.
- **Symptom:** Extracting only the database and `-wal`, the two files that the procedure named, failed with "Cannot hard link".
- **Cause:** After a crash, `-wal` and `-wal-link` are one inode. `tar` stores the content under the name that it reads first, and the other name as a link to that.
- **Fix:** The procedure says to archive only the two files, or to extract `-wal-link` with them.
- **Test:** `testdata/bugs/storage/tar-stores-wal-as-link` moves a database in both ways. Only the document has changed, so it passed before too.
