# The backup of an intact, crashed single copy fails

- **Found by:** the model tester `queries`.
- **Symptom:** `callkernel backup` fails with `storage_failed` (SQLite code 8202). `Open` accepts the same files, with all rows.
  Another program had written while the instance ran, the kernel was killed before its next commit, and another program then read the file.
- **Cause:** By reading, the reader's close merges pages without valid checksums. `Open` stamps them from `PATH-wal-link`, but `checkSingleCopyWAL` only compares them.
- **Not attempted:** The backup could accept pages that equal the link's frames.
- **Test:** `testdata/bugs/storage/backup-fails-after-crash-and-read`.
- **Outcome:** Fixed by [one commit path](../one-commit-path.md): the other program's write is refused, and the backup replays the log.
