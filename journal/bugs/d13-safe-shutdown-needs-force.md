# D13: a removal that `Shutdown` reported as safe ended in `force`

**Found by** the model testers `known` and `history`.

**Symptom.** `Shutdown` returned nil on one of three nodes from DNS, and its disk was deleted. Another node rebooted within 10 s, and waited for it for ever.

**Cause.** A node that may be restarting keeps its vote, but returned nil.

**Fix.** A node that may never return gets `ErrReplicasNeeded` for as long as it votes. Giving up the vote instead would cause [D14](d14-restart-outside-dns-loses-vote.md) at every restart.
A leader promotes no learner that is departing, and `Shutdown` waits once more if its disk has become needed while its engines stopped.

**Cost.** In a service from DNS without a spare node, every `Shutdown` of a node that DNS lists returns that error. `ShutdownForRestart` does not.

**Test.** `TestShutdownOfDiscoveredVoterReportsItsDiskAsNeeded`, `TestDepartingLearnerIsNotPromoted`.
