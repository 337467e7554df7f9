# A reader at a clean restart hides a deleted WAL (open)

- **Found by:** the model tester `last`. 874d15d2 is incomplete; a2f3810d fails too.
- **Symptom:** Another program holds a read transaction across the start of a single copy. The node is killed before its next checkpoint, and `-wal` is deleted. All 10 confirmed rows are lost, and `callkernel status` exits with 0.
- **Cause, from reading:** `adoptForeignFrames` clears `isFileSealed` although the reader has blocked the checkpoint. The file stays sealed, so `chooseLatestWAL` ignores the link.
- **Not attempted:** It was found too late to test a change of the storage. The tester suggests keeping `isFileSealed` until a checkpoint has copied page 1.
- **Test:** `testdata/bugs/last/reader-at-restart-hides-deleted-wal`.
