# A second `force` let two histories run

**Found by** the model tester `remaining`. Two nodes were forced while each other was down. Once both ran, each answered `View` with its own rows.

**Cause.** Two lineages of one group with the same number of continuations only refused each other, like those of two deployments.

**Fix.** They are a fork, which stops the instance on every node until one history is deleted. A replica now queries the peer of its fork, since neither need be a member of the other's group.

**Cost.** A forced node that was given up stops the instance if it returns with its disk. Both histories still run while they cannot reach each other.

**Test.** `TestTwoForcedReplicasStopUntilOneIsDeleted`.
