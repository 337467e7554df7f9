# D14: a restart during a partial DNS answer cost the node its vote

**Found by** the model tester `known`.

**Symptom.** A node whose own DNS answer omitted it restarted, and another crashed. The two running nodes committed nothing.

**Cause.** The leader took the node's own answer as proof of its removal, and demoted it.

**Fix.** The leader's answer has to omit the node too. Otherwise the node keeps its vote, and gets `ErrReplicasNeeded`.

**Cost.** Such a `Shutdown` waits up to 20 s for the leader's answer, which may only be cached.

**Test.** `TestNodeWithPartialDNSAnswerKeepsItsVoteAfterShutdown`.
