# A reader after a crash made another program's write look like damage

- **Found by:** reading. The model tester `remaining` reproduced it.
- **Symptom:** `Open` failed with `corrupt` if another program wrote to a running single copy, the kernel crashed before its next commit, and a program then read the file.
- **Cause:** The reader checkpointed the other program's frames, which lack checksums, and deleted the WAL. The page then had new content and its old checksum, exactly like damage.
- **Rejected:** Polling for foreign frames only shortens the window. A seal that lasts while the kernel runs would make every commit write page 1.
- **Fix:** The kernel keeps a hard link to the WAL, `PATH-wal-link`, so the frames outlast the deletion. `Open` gives a checksum to each page that equals its latest committed
  frame there. Any other invalid page is still refused.
- **Limits:** A program that truncates the WAL after the crash, as with `wal_checkpoint(TRUNCATE)`, or a file system without hard links, still needs `callkernel adopt`.
- **Cost:** One further name beside a running single copy, and one further read of the WAL after a crash.
- **Tests:** `TestOtherProgramsWriteSurvivesReaderAfterCrashBeforeNextCommit` and `testdata/bugs/storage/reader-after-crash-before-commit-fails-open`, both seen failing without the fix.
