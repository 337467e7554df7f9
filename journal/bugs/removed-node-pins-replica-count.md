# A removed node kept the replica count from falling

**Found by** the model tester `topology`.

**Symptom.** After the removal of an instance, `replicas: 2` in every directory had no effect.

**Cause.** A service without `instances` watched only neighbors. A leaving node is nobody's neighbor, so it was never declared dead, and its count of 3 stayed.

**Fix.** Every node also watches the leaving nodes that are not listed.

**Cost.** None.

**Test.** `TestReplicaCountFallsAfterRemovalOfInstance`.
