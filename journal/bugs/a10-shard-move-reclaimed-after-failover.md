# A10: a failover during a shard move returned the shards to the old owner

**Found by** the model tester `membership`.

**Symptom.** The old owner's node restarted after the rows were copied. The instance moved to a node with the old directory, claimed the shards again, and confirmed charges that the new owner never got.

**Cause.** The assignment came from the directory of whichever node ran the instance. The new owner had the reverse fault, and released its shards.

**Fix.** The instance stores its assignment, the nodes that have run it with that, and the fingerprints of its earlier ones (`record.ShardAssignment`). An earlier assignment
counts as a decision only on a node that has had the present one. Elsewhere it is ignored, and `status` says so. A move back by reload or restart needs no new command.

**Rejected.** Storing only the released shards: it leaves the new owner's fault, and a move back would need an operator's override. A version in the directory: existing files have none.

**Cost.** About 150 bytes in `meta`, and one commit when a node first runs an instance with listed shards. It needs format 7, so every node must be upgraded before a move.

**Test.** `TestFailoverToNodeWithEarlierDirectoryMovesNoShard`.

**Remains,** from reading. After a move and a move back, a third node that runs the old owner and only then loads the withdrawn directory makes it release the shards again. It sees exactly
what it would see in a second, intended move. No other instance gains them, since that needs the new owner's own node. Their calls wait, and `status` names the node that needs each directory.
