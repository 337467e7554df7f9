# Replaced machines displaced the history of the restored service

**Found by** a model tester.

**Symptom.** After `restore --in-place` on new machines, the old ones booted and stored base copies before a peer had fenced them. `restore` then returned the
state from before the loss, with exit code 0.

**Cause.** Any lineage other than the latest got the next ordinal, and a restore selects the highest one.

**Fix.** An instance whose lineage already has a history begins no further one if the latest has a higher generation. It reports that, and prunes nothing. See
[the decision](../archive-proofs.md).

**Cost.** If a drill without `ReadOnly` has begun a history while production was down, production is not archived until an operator deletes the manifests that
its problem names.

**Test.** `TestReplacedNodeDoesNotDisplaceItsSuccessor`, the scenario `archive`, and the case `archive/replaced-nodes-displace-latest-history`.
