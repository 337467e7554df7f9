# D15: pods on kept volumes never became ready

**Found by** the model tester `membership`.

**Symptom.** After scaling from 12 pods to 3 and back, stale replicas stayed unconfirmed.

**Cause.** A replica asked only its old members, the placed nodes and the first sender, which could all be stale.

**Fix.** It also asks every sender of a heartbeat. The first sender stays, since its reply can forbid a formation.

**Cost.** None.

**Test.** `TestStaleReplicasAskTheLeaderThatAddsThem`.
