# A crash sometimes caused two takeovers

**Found by** a simulator test.

**Symptom.** `TestCongestedNodesHandOverOnceAndCountNoFailover/6ms` counted a third takeover, with its own seed and with 2 of 15 others.

**Cause.** Replication reacts to the first closed connection, and the placement only to the last. In between, the new leader handed the instance to the next preferred node.
The first guess, the earlier test of links, was wrong: no link counted as broken, and the other seeds failed without it.

**Fix.** A new leader makes no voluntary move for one heartbeat while the preferred node is disconnected.

**Cost.** Such a move is up to 0.5 s later.

**Test.** The same, unchanged.
