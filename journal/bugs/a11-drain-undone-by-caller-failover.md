# A11: a caller's failover undid a completed drain

**Found by** the model tester `membership`.

**Symptom.** While the directory without a drained instance was distributed, a caller moved to a node that had not reloaded. The drain ended, and charges committed in the database that was about to be deleted.

**Cause.** The caller stored the removal under one node's directory, and took the next node's earlier directory for a new listing.

**Fix.** The channel stores the node on which the removal was seen (`RemovedOnNode`). Only that node's directory can list the peer again.

**Cost.** If no peer runs on such a node any more, or a replicated peer still has format 6, an instance that is listed again stays drained until `callkernel drain --undo`.

**Test.** `TestFailoverOfPeerToNodeWithEarlierDirectoryKeepsDrain`.
