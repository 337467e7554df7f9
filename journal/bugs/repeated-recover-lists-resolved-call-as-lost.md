# A repeated `recover` listed a resolved call as a lost effect

**Found by** the model tester `restores`. The operator had completed an abandoned run, and resolved its call as done.

**Cause.** The caller's record did not say that an operator had decided it.

**Tried without success.** Recognizing such a call by a `RunID` of 0. A call that was running keeps its `RunID`, and clearing that would hide extra effects from the caller's own recovery.

**Fix.** The resolution moves the call to the channel of the callee's new incarnation, and keeps its binding in `RecoveredBinding`. The caller lists only retired channels, so the call appears
again exactly when that database is lost too, with the operator's correction. A plain flag would have hidden it then.

**Cost.** One more flag in format 7.

**Test.** `TestCallResolvedAsDoneIsListedOnlyAfterAnotherLoss`, seen failing without the fix.
