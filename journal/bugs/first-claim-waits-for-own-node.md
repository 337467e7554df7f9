# A new instance got no shards after a failover

- **Found by:** reading. The model tester `remaining` reproduced it. It was a regression of `new-owner-claims-before-copy.md`.
- **Symptom:** The keyed calls of a new instance waited if its own node was lost before the instance had first started.
- **Cause:** Only the node of an instance's name may add shards to it, and `withholdAddedShards` could not tell the first assignment from a move.
- **Fix:** A first claim proceeds on any node. It withholds only the shards that another instance reports as held or released, since only those have rows to copy.
- **Tests:** `TestFirstClaimSucceedsOnAnotherNode` and `TestFirstClaimOfMovedShardsWaitsForOwnNode`. `TestDestroyedHostsAreReplacedOrLeftOutOfTheCheck` no longer avoids the case.

A first claim still waits for its slowest sibling (E5), and has to. To the claimant, a listed instance that is silent because it is slow looks like one that serves
the same shards by an earlier directory behind a partition. Not waiting for it was `a16-shard-has-two-owners.md`. A service that sets `instances` makes no claim.
