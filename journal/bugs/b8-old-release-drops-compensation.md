# B8: a cancel under a rolled-back release was never refunded

**Found by** the model tester `workflows`.

**Symptom.** The release without `OnCompensate` closed the charged child. The same held for `OnAbort`.

**Cause.** A missing hook was awaited only if it had failed before, or if the handler was missing too.

**Fix.** A child stores `RequiresCompensateHook` and a run `RequiresAbortHook`. Both wait as failing hooks for a release that has them. Such a child also keeps its callee from being removed.

**Cost.** Two flags in format 7. A release that removes a hook must keep an empty one until the open runs have finished.

**Test.** `TestUndoHooksOutlastCancelUnderRollback`.
