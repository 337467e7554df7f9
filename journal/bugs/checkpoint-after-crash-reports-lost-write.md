# `Open` reported a lost write after another program had truncated the WAL

- **Found by:** the model tester `queries`, as a regression of 66866dc5.
- **Symptom:** Each `Open` of an intact single copy failed with `storage_failed`. Another program had written after a clean stop, a read spanned the start,
  the kernel was killed, and a tool ran `wal_checkpoint(TRUNCATE)`.
- **Cause:** `checkUnchangedPages` took an empty `PATH-wal-link` for none, and compared pages that the kernel had stamped since with the table of the old seal.
- **Fix:** It skips the comparison whenever the link exists.
- **Cost:** A lost write stays undetected in that state, as [after any other merge that follows a crash](power-loss-hides-stale-page.md).
- **Since then:** A single copy [commits through a log](../one-commit-path.md), so its start waits until that read has ended, as a replica's does. The script asserts that too.
- **Test:** `testdata/bugs/storage/checkpoint-after-crash-reports-lost-write`.
