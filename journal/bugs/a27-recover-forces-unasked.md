# A27: `Recover` forced the local replica without being asked

**Found by** the model tester `operator`, by reading. With the other replica's node stopped, `Recover` continued from the local one, which discards the other's later commits.

**Fix.** Without a leader it now fails and says why, unless `Force` is set.

**Not changed.** `callkernel force` chooses among the nodes that answer, and names each one that it takes for lost. A second `force` while the first forced node is down gives [two histories](second-force-creates-two-histories.md).

**Cost.** A program that relied on this must set `Force`.

**Test.** `TestRecoverForcesReplicaOnlyOnRequest`.
