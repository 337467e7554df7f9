# Waits and cancels kept waiting for a removed instance

**Found by** reading the limits of [an earlier fix](submit-waits-for-removed-instance.md).

**Symptom.** A wait or cancel that had begun while its call's instance was down lasted until its context ended, although the instance had left the directory.

**Cause.** `waitForTarget` waited for a leader of that instance, and never looked at the directory again.

**Fix.** A change of the directory wakes it. A request for an unlisted instance without a leader ends with `commit_unknown`.
The first version [returned `unknown_call`](brief-omission-ends-wait.md).

**Test.** `TestWaitAndCancelEndWithRemovalOfInstance`, which failed without the fix.
