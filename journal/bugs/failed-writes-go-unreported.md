# A node did not report that it cannot store its log or its locks

**Found by** a model tester and a model reviewer.

**Symptom.** `callkernel nodes` showed no problem for a follower with a full disk. A failure to save the accepted locks, which hold the retired generations, was logged only once per process.

**Cause.** Only a replica's problem had the error of the log, and none had that of the locks.

**Fix.** Both are problems of the node, as is a snapshot that cannot be stored. The locks are still saved in the background, so a crash before that forgets a generation until a peer or the service's record repeats it.

**Test.** `TestFollowerReportsItsFailingLogAsProblemOfItsNode`, `TestFailedSaveOfLocksIsProblemUntilOneSucceeds`.
