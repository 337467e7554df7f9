# `resolve` sent a call again that a retired peer's successor had run

**Found by** the model tester `restores`, from reading. The test below confirmed it.

**Cause.** A recovery took a silent peer that was retired in the backup for one without records. The lost commits can have met its successor.

**Fix.** Any listed peer that the recovery has not reached makes `resolve` refuse.

**Cost.** Remove a retired peer without a successor from the directory before the recovery, or pass `--force` to `resolve`.

**Test.** `TestResolveRefusesCallThatSuccessorOfRetiredPeerMayHaveRun`, seen failing without the fix.
