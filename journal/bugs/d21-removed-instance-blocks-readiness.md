# D21: a removed instance blocked readiness

**Found by** the model tester `membership`.

**Symptom.** After the documented removal, one node reported that the removed instance lacked a copy, and rollouts stopped there.

**Cause.** Readiness counted the groups of unlisted instances.

**Fix.** It skips them. They also [get their copies back](d20-relisted-instance-never-starts.md).

**Cost.** None.

**Test.** `TestRemovedInstanceLeavesEveryNodeReady`.
