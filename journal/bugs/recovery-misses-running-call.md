# `resolve` sent a call again that its callee still ran

**Found by** the model tester `procedures`. After a recovery in a partition, one call had two effects.

**Cause.** Only the list of a callee marked a call as received, and nothing stored that a list was missing.

**Fix.** The last commit of a recovery marks each call in doubt whose service has an instance that gave no list. `resolve` refuses it until a repeated
recovery has read that list, which now works while the instance runs.

**Cost.** Such calls need a second `recover`, or `--force`. One more stored value of a call's risk, which 0579392 takes for none.

**Test.** `TestForcedRecoveryWithoutPeersGetsLateResult`.
