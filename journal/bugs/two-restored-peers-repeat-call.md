# Two peers that were restored from agreeing backups ran a call again

**Found by** reading. The model tester `remaining` reproduced it: a finished call ran again with another result, and nothing reported it.

**Cause.** Each quarantined backup confirmed the other, although both had lost the evidence.

**Fix.** A copy becomes active only after every peer has stored its claim, so the other of two copies always gets a claim while it is still quarantined. That claim now fences a backup.
The first copy stays quarantined, and the recovery of the second fences it. So does the recovery of a peer that a backup has never met. No message changed.

**Cost.** Instances that are restored together need `recover` even if they lost nothing.

**Not changed.** Two plain file copies still confirm each other. They are the same files and answers as in two simultaneous moves, which are plain use. `docs/guarantees.md` has that limit.

**Tests.** `TestTwoBackupsDoNotConfirmEachOther` and `TestRecoveredPeerDoesNotConfirmBackupThatNeverMetIt`, both seen failing without the fix.
