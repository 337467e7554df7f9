# D23: a reused address hid a lost pod

**Found by** the model tester `membership`.

**Symptom.** A sibling got a killed pod's address, and the pod's replicas were replaced after 5 minutes instead of 20 s.

**Cause.** A node counted as listed while DNS had its stored address.

**Fix.** An address at which another node reports no longer counts.

**Cost.** None.

**Test.** `TestLostPodIsReplacedAlthoughSiblingHasItsAddress`.
