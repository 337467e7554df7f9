# The recovery of a single copy's backup waited for a leader

- **Found by:** `TestRecoveryNamesPeriodOfExpiredCallThatWasOpenInBackup`, once in CI under the race detector, and again in a loop on starved cores.
- **Symptom:** `recover` on a backup beside the node's old log ended after its timeout with "has no leader". No data was lost.
- **Cause:** The start read the replica's status twice. If the replica found the other database between the two reads, and forgot its group, the first read had not listed
  the file as a restore. The second then replaced the replica's request to adopt the file by one to join a group, which no node had.
- **Fix:** Both decisions use one read.
- **Test:** None that forces the order. With a sleep of 100 ms between the reads, that test and `TestBackupAndRecover` together timed out without the fix.
  With the fix they pass, also with the sleep before the first read.
