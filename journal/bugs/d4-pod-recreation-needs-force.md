# D4: a pod recreation beside a silent host needed `force`

**Found by** the model tester `known`.

**Symptom.** One of three hosts was silent. Another node called `Shutdown` and returned without its restart proof, and nothing committed.

**Cause.** `Shutdown` had silent voters demoted only on a node that is expected back, which a node from DNS never was.

**Fix.** It also does so if it is about to return `ErrReplicasNeeded`, since that node has to return.

**Cost.** Up to three election timeouts in such a `Shutdown`. If the node never returns in spite of the error, the silent node's return no longer restores a majority.

**Test.** `TestPodRecreationBesideUnresponsiveHostNeedsNoOperator`.
