# A failover made the new owner serve shards before their rows were copied

**Found by** the model tester `topology`.

**Symptom.** The new owner moved to the old owner's node, which had the new directory, and its queries denied confirmed charges.

**Cause.** A later assignment was accepted from any node.

**Fix.** An instance gains shards only on the node of its name. A majority would not do, since two old owners can be one.

**Cost.** Step 3 of a move waits while another node runs the new owner. `status` says so.

**Test.** `TestFailoverToNodeWithLaterDirectoryClaimsNoShard`.
