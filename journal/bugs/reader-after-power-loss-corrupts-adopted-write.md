# A power loss brought back frames that the kernel had adopted

- **Found by:** the model tester `sectors`, once and without a control.
- **Symptom:** A single copy was `corrupt` after a `sqlite3` write while it ran, a commit of the kernel, a power loss, and a `sqlite3` read.
- **Cause:** The commit checkpointed the other program's frames with checksums, and truncated the WAL without a sync. The power loss undid the truncation, and the reader copied
  those frames again, without checksums.
- **Fix:** A single copy syncs its WAL after emptying it. A power loss before that sync is covered by [the link to the WAL](reader-after-crash-before-commit-fails-open.md).
- **Cost:** One sync after another program's commit, or after the rollback of a large transaction.
- **Test:** `TestAdoptedWriteSurvivesReaderAfterPowerLoss`, seen failing without the fix.
