# B7: a rolling deploy dropped `OnResult`

**Found by** the model tester `workflows`.

**Symptom.** Calls that an upgraded node submitted to an instance on an old node finished without the new release's hook.

**Cause.** Only the registrations of the process that saw the final state counted.

**Fix.** A call stores `RequiresResultHook`, from its submitter or from any release that changes it while it is open. Without the hook it counts as a failing hook and waits.

A node that has not run `Setup` does not know its hooks. It sends the checksum of its executable instead. A receiver with the same one answers with the hooks. Any other stores it, and if it
lacks the hook, keeps the finished call in the timer index. That ends under a release with the hook, under the submitter's executable, or after `IdempotencyKeyRetention`.

**Rejected.** Running `Setup` on a scratch database would repeat its side effects. Holding the `Submit` would stall every deploy of a service with more nodes than instances. Treating the
unknown hook as a failing one would keep all such calls in memory.

**Cost.** Two flags and 8 optional bytes in format 7. A release that removes a hook must keep an empty one until its open calls have finished. A deferred hook runs late by up to a quarter of its age,
out of order, and counts in `pending_timers` meanwhile. Nothing is stored before the database has format 7, since 0579392 could not honour it.

**Test.** `TestOnResultOfSubmitterOutlastsRollingDeploy`, `TestOnResultOutlastsRollback`, `TestDeferredHookEndsUnderSubmittersExecutable`.

**Later.** A [declaration](../declared-result-hooks.md) has replaced the checksum, the deferred hooks and their test.
