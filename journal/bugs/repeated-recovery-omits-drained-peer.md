# A repeated recovery dropped the period of a removed peer

- **Found by:** a model tester, from the journal's list of limits.
- **Symptom:** The first recovery exited with 1 for a drained and removed peer. After the instance had run, the repetition exited with 0 without that peer's charges.
- **Cause:** The running instance stored the removal in the live channel, which the repetition took for knowledge of the backup.
- **Fix:** The recovery reads the channel of the replaced incarnation, which no longer changes, and a copy of the removal digests from the time of the replacement.
- **Tests:** `TestRemovedPeerIsUnaccountedUnlessDatabaseHadItsRemoval`, and the case.
