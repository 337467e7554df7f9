# A resubmitted long handler charged again through `CallAndWait`

**Found by** a model tester. After a restore of the callee and `resolve --state pending`, the new run charged again. Its idempotency key had been lost with the commits.

**Cause.** Three call sites set `Draft.MayRepeat`. `Kernel.Update` and `Submit` were not among them, in a handler or in `OnAbort`.

**Fix.** The context of a handler or hook carries the fact, and every transaction reads it there. `Submit` forwards it as a flag of its request, and waits for an upgraded leader as it does for a compensation.

**Limits.** A call with an unrelated context is not attributed to the run. Signals have [their own check](resubmitted-run-repeats-signal.md).

**Tests.** `TestResubmittedRunRepeatsNoCallOutsideItsCommit`, seen failing without the fix, `TestSubmissionsOfResubmittedRunStartInDoubt`, and `testdata/bugs/recovery/resubmitted-run-repeats-call-and-wait`.
