# A3: an old image and two spares overwrote an intact majority

**Found by** the model tester `known`.

**Symptom.** After `replicas` 3, 1, 3, the former sole voter returned on an image from the time of one copy, in a partition with two spare nodes. It led, made them voters,
and later replaced both real voters' replicas.

**Cause.** A sole voter needed answers only from a majority of its placed nodes. The spares declared the real voters dead, the placement moved to the spares, and their
empty answers counted. A follower then discarded committed entries for a leader of a higher term.

**Fix.**
- A sole voter without a restart proof asks every node that could have become a voter, and waits until at most one is silent (`listPossibleVoters`). A group of three has
  two other voters, so one of them answers. Nodes that have died since the record was loaded still count, and the record is not saved meanwhile, so a restart does not forget them.
- A follower never discards committed entries. It and the leader record the fork, the instance stops, and the group keeps its leader and members (`fork.go`).
  Forks with two `GrowthID`s now stop too, instead of both running.

**Rejected.** A new `GrowthID` at each growth: a learner or a lagging replica has the previous one, and would be refused as a fork. That needs a stored ancestry.

**Cost.** Such a sole voter waits while two of the other nodes are silent, until one returns or an operator forces the instance. No format changed.

**Remains.** A fork that a node of 0579392 has made is recognized only while the logs overlap or the follower is ahead of the leader.

**Tests.** `TestImageOfSoleVoterDoesNotLeadInPartition`, `TestForkWithHigherTermStopsInsteadOfReplacingCommittedEntries`.
