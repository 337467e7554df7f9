# A reader at a clean restart hid a deleted WAL

- **Found by:** the model tester `last`. 874d15d2 was incomplete; a2f3810d fails too.
- **Symptom:** Another program holds a read transaction across the start of a single copy. The node is killed before its next checkpoint, and `-wal` is deleted. All 10 confirmed rows are lost, and `callkernel status` exits with 0.
- **Cause:** Only the checkpoint after the first commit removed the seal, and the reader blocked it. `chooseLatestWAL` ignores the link beside a sealed file.
- **Rejected:** Repeating the checkpoint after each commit does not help while the reader stays.
- **Fix:** If the file is still sealed after that checkpoint, `removeSeal` clears the seal in its header and syncs it, before the commit is confirmed. The header then states the page count
  that the reader has taken from the file's size. The saved checksums belong to the WAL by then, so they stay valid.
- **Cost:** One sync per start, only with such a reader.
- **Limit, from reading:** If a checkpoint has copied all but the last commit, a deleted WAL looks like another program's merge of a WAL whose last commit was unconfirmed. `Open` accepts both.
- **Tests:** `TestReaderDuringRestartDoesNotHideDeletedWAL`, seen failing without the fix, and `testdata/bugs/storage/reader-at-restart-hides-deleted-wal`.
