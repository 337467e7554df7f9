# A recovery omitted a removed peer whose drain had been undone

- **Found by:** the model tester `tools`. 0579392 has it too.
- **Symptom:** `recover` exited with 0, although `lost_calls` omitted 16 of 30 done charges.
- **Cause:** The backup had the peer as drained, so the report assumed that it had run nothing since. The drain was undone, and repeated before the peer's removal.
- **Fix:** An unlisted peer is reported as `unaccounted` unless the backup has its removal too.
- **Remains:** A backup has no trace of a peer that joined after it and has left again. A repetition of the recovery, after the instance has run, no longer reports the drained peer.
- **Cost:** A backup from between a drain and the removal is reported as incomplete although it may be complete.
- **Test:** `TestRecoveryReportsRemovedPeerWhoseDrainWasUndoneAfterTheBackup`, seen failing without the fix, and `testdata/bugs/recovery/recovery-omits-peer-with-undone-drain`.
