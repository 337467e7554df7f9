# Tests for fixes that had none

Each test failed with the change in the last column, and passes without it.

| Fix | Test | Fails if |
|---|---|---|
| A false clone warning from an empty replica (40de2f9) | `TestEmptyReplicaWithLoggedStartRaisesItsGenerationOnce` | A logged replica keeps its generation |
| `ErrCorrupt` just before a damaged kernel stops | `TestLookupThatReadsDamagedReplicaReturnsErrMoved` | The error does not wait for the stop |
| A confined instance waited 3 s for the others | `TestIsolatedInstanceDoesNotWaitForBlockedInstances` | It waits 3 s |
| A call was bound to a drained instance after a simultaneous dial | `TestDrainClosesOtherConnectionOfItsPeer` | The other connection stays |
| An old cycle delayed a drain (a111e4d) | `TestDrainTraceSkipsBackoffOfOrderedChild` | The backoff applies |
| A fatal handler reached a fourth node | `TestOutageThatIsExpectedToEndCopiesNothing`, which existed | Placement omits silent nodes |
| A second group after a lost majority | `TestEmptyNodesAndIntactSpareFormNoSecondGroup` | A formed service creates missing instances, without hearing every node |
| A commit overtook a `Hello` (43d5c68) | `TestNoInputOvertakesHello`, which existed. It is still only a unit test, of the queue that replaced the fixed code | The queue ignores a `Hello` |
| Probes throughout a test (72c536c) | `TestShortenedTestBlamesNoPeerThatAnswers` | The reporter's congestion sets their interval |
| Broken links, balancing and idle dials (511b106, 0677249, d363a68) | `TestOnlyNodeWithManyBrokenLinksHandsOver`, `TestIdleNodeAcceptsOneInstanceAtATime` and `TestLeaderDialsNoIdlePeerAfterPlannedMove`, which existed | The respective rule is disabled |
| The audit missed an abandoned commit that was reported as refused | `TestAbandonedCommitIsReportedAsUnknown` | That bug is planted |
| The audit missed an unsaved timeout of a `Select` | `TestSelectKeepsItsTimeoutAfterClockStepsBack` | That bug is planted |
| Two forced replicas resumed once neither sent heartbeats to the other | `TestForcedReplicasStayStoppedWithoutHeartbeatsOfTheOtherHistory` | `renewForkEvidence` is not called |
| A restarted replica of a new group passed for an interrupted conversion | `TestReopenedReplicaOfNewGroupStillNeedsItsLog` | `continueFrom` leaves `minLabelIndex` at 0 |

Two existing tests passed without their fix. That of the second group only required that no call ran, and now also counts the databases on the disks.
That of the probes had one peer, which the rotating probe reached on every tick, and now also runs with 50.

Real lookups did not reach the race of `ErrCorrupt` in the simulator, neither 1,000 at once nor with delayed wake-ups. The test therefore adds a `View` that returns the
error itself, 100 ms before the damage is read. The audit was not changed for its two planted bugs.
