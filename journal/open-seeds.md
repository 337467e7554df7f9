# Seeds that failed

A seed selects another run after most changes, so each is given with its commit, and each fix has a scripted test where one could be written.

## Open

None.

## Traced

| Scenario, commit, seed | Cause | Fix and test |
|---|---|---|
| `faults`, b882751, 403500511 | No livelock. The key of a failed call was renewed every 16 ms, its `Retention`, for the nine minutes of `FailureRetention` | A renewal lasts at least a second. With that from the tenth second on, the seed passes at its commit. `TestKeyOfOpenCallIsNotRenewedAtEachShortRetention` |
| `faults`, 2bb5974, 504000118 | An instance ended its drain before it had met its successor, met it while shutting down, and exited before its `Drain` was sent. The successor waited for its shards until an operator would have retired it | The `Hello` says that the drain has ended. It needs wire version 4, so only `TestSuccessorThatFirstMeetsDrainedInstanceGetsItsShards` shows the fix, not the seed |
| `deploys`, 3b026d0, 307402639; b882751, 404900127; b70e4a4, 813372823 | I first believed the message, that an attempt had continued past the error. None had: the process ended before the handler returned it. The next release saved a step first and lacked an earlier one, which together looked like another branch | Only an unvisited step that was saved after the error counts. All three seeds pass at their commits with it. `TestErrorOfInterruptedAttemptIsRetriedAfterDeployRemovesEarlierStep` |
| `failover`, 3b026d0, 306103680 | The leader's disk stalled during its first handshake with the caller. The next leader had no channel to that caller, so it did not announce itself there | The dialer searches for the instance until its stream has had two frames. `TestFirstHandshakeFollowsFailover` |
| `failover`, 3b026d0, 306105165 | The successor's earlier kernel was still inside a stalled sync, and held the database | Such a replica reports that it cannot run. `TestHandoverSkipsNodeWhoseKernelHasNotClosed` |
| `failover`, b882751, 402101170 | The nodes that the handler had killed restarted and dropped out of the placement, so a leader moved a replica to a fourth node, which was the third takeover | Placement follows the stored record, so a restart moves no replica. `TestCrashingHandlerKillsOnlyNodesOfItsGroup` scripts that, but none of 72 such scripts fails at b70e4a4. A replica that moves for another reason can still add a fourth node |
| `failover`, b70e4a4, 813371917 | Another node led for one term and committed nothing, so the first node's `Writer` stayed valid. That node kept the other as the latest runner, and its own submissions waited forever | A leader with an engine is the runner. The seed passes at its commit with that. `TestRequestsReachWriterThatOutlastedAnotherRunner` |
| `failover`, 44a4456, 920001738 and 920003725 | The caller had dialed the instance before it existed, and then no longer needed it. Its first call met a handover, and continued the old backoff of a second | Failures from before an idle period do not lengthen the backoff. `TestBackoffStartsAgainAfterPeerWasNotNeeded` |
| `failover`, 9579c64, 930003210 and 930003938 | The caller knew a new leader from DNS only by the name on its inbound connection. After a reset it kept dialing that name, which has no address | Such a location is dropped. `TestCallerFindsLeaderWhoseAddressItHasNeverDialed` |
| `lost-machines`, 3b026d0, 306801711 | A crash interrupted `ForceInstance`, and the simulated operator did not repeat it | It does now. `TestOperatorRepeatsForceAfterCrash` |
| `lost-machines`, 3b026d0, 305200255, 308000208 and 307801197; 2bb5974, 501300804 | A commit of the program's start never learned its outcome. In three seeds that was the test application's `Update`, which it must repeat. In 307801197 it was `Kernel.Start`, which no program can repeat | Both continue on the next engine. `TestStartupContinuesAfterCommitWithUnknownOutcome` |
| `lost-machines`, 3b026d0, six seeds; 2bb5974, 501300932 | An operation inside a `View` waited for the next engine, which that `View` kept from opening | `TestOperationInsideViewDoesNotWaitForNextEngine` |
| `lost-machines`, 3b026d0, 309800485; 2bb5974, 505800848 | A misread page was stored, and a damaged log hid the growth of a group | See [transient read errors](transient-read-errors.md) |
| `raft-groups`, b70e4a4, 4315 | A second group formed after the loss of a majority and a power loss of all nodes | A service stores that it has formed. `TestEmptyNodesAndIntactSpareFormNoSecondGroup` shows that on whole nodes. The seed itself was not rerun with a fix, since `raft-groups` has no record |
| `raft-groups`, 10183a0, 9264 | A clone was reported where there was none, and the failed run then never finished unwinding | The seed passes at its commit once the start of an empty member is logged (ab0f2b0). `World.Close` bounds its events |
| `operator`, b6bb4aa, 12226 | **A second service.** Three new listed nodes lost the old nodes' lines before those had admitted them, and took that for a first start | No service forms while a node that was just removed might be the existing one (ebc9f61) |
| `operator`, b6bb4aa, 12442 | After a partition, two voters waited 1.8 s for the backoff of their campaigns | A voter's connection resets it. `TestElectionFollowsTheConnectionThatCompletesAMajority` |
| `operator`, b6bb4aa, 13131 | A confined instance waited 3 s for the node's other instances to move to a follower under a backup | It waits 0.5 s. The seed passes with that, and it now has [a test](untested-fixes.md) |
| `operator`, b6bb4aa, 10981 | A node whose link had just been repaired did not report the caller as reached for 15 s | `TestInstanceReturnsToNodeWhoseLinkHasJustBeenRepaired` |
| `lost-machines`, 6299493, 1030157 and 1100129 | An error of the check. A destroyed machine, a start without proof and a misread page on the third copy left one instance waiting. The check then skipped the databases of all waiting instances, also intact ones in quarantine, and reported their rows as missing | It reads every database, and for an instance without a leader the files of its last process. No loss excuses anything. Both seeds pass at their commit with that. `TestLostMajorityNeedsAnInjectedCauseAndAValidHistory` |
| `restart-proof`, 6299493, 1020195 | An error of the check. The node retained exactly the 201 entries since its database's sync. They had almost no data, so each counted 160 bytes in memory and took 32 in the log, which exceeded the factor of 4 | The bound is the log's content and the part files, plus 160 bytes per unsynced entry. `TestOnlyUnsyncedEntriesMayBeRetained` |
| Freight's `TestBookingsSurviveFaults`, d6a9514, 872 | A kernel that waits for its replicas reports empty statistics, so `WaitUntilIdle` returned while a booking was open | Such a kernel is not idle. The seed passes at its commit with that. `TestKernelThatWaitsForMajorityIsNotIdle` |
| `failover`, 9c044e2, 2140070 | An error of the simulated environment. An unreplicated instance reopened its database after a failed sync, while a `View` was running. On a VFS each `Open` has its own WAL index, so the new writer missed that read lock and checkpointed later commits below the snapshot. The operating system's files share the index, and keep the snapshot | On a VFS such a `View` fails at its next read from a file, as on a replica. The seed passes with that. `TestViewNeverReadsCommitsOfReopenedDatabase` covers both kinds of files |
| `redrive`, 9c044e2, 2980003 | No read error. A power loss tore a WAL frame header that spans two sectors. Its stale commit field made an unsynced transaction look synced, so `Open` refused an intact database | Such a header counts as a commit only if its frame is valid. The seed passes with that. `TestCheckWALAcceptsAnyLostSectorOfUnsyncedCommit` |
| `failover`, 9c044e2, 2770100 | A query read an injected flipped bit. Its `View` returned `moved` before the writer had stopped, and that became `handler_failed` | The query is repeated at the next leader. The seed passes with that. `TestQueryThatReadsDamagedPageIsRepeatedAtNextLeader` |
| `restart-proof`, 9c044e2, 2030021; `raft-groups`, 9c044e2, 2410226, 2050108 and 2030180 | An error of the check. A follower's database was synced, but a follower trims only at a periodic heartbeat, and the quiescent leader sent one every 1 to 1.5 s. The entries were freed 10 to 900 ms after the check | The bound is unchanged, and must hold one election timeout and one heartbeat interval after the node's latest sync. The four seeds pass with that. No scripted test has a late sync |
| `lost-machines`, 9c044e2, 2210006 | An error of the test application. Its first `Update` waited for a majority, the instance was forced, and the `Update` returned the documented `ErrFenced` of a quarantine | It calls `WaitActive` and repeats the `Update`. The seed passes with that. `TestStartupWaitsForQuarantineThatBeginsBeforeFirstUpdate` |
| `signals`, b0ef0d7, 3090017 | **A wrong answer.** A leader resumed from a pause, and a signal's `Update` did not find a call that its successor had committed. The engine stopped before the read round, which was then skipped, so `unknown_call` was returned | Such an `Update` returns the engine's stop cause. The seed passes with that. `TestDeposedLeaderReturnsNoErrorOfUpdateFunction` |
| `lost-machines`, b0ef0d7, 3530039 | An error of the check. The hook had a crash marker, so it ran one commit after the final state. The check looked for markers only in the process's latest engine, which `ForceInstance` had replaced | It looks in every engine of the process. The seed passes with that and the same trace. There is no scripted test |
| `operator`, b0ef0d7, 3710093; ef0ba57, 4163960 | One node's partial DNS answer had a partitioned voter declared dead after 13 s. The leader demoted it before a spare voted, and a second voter was then destroyed | The spare [is promoted first](replacement-before-demotion.md). Both seeds pass at ef0ba57 with that. `TestDeadVoterKeepsItsVoteUntilItsReplacementVotes` |
| `operator`, b0ef0d7, 3240076 | A canary raised an instance's `SchemaVersion`, and later was the only node that could run it, but held no replica | The leader adds a replica there. It displaces no placed one, whose node would otherwise never be ready. `TestOnlyNodeWithSchemaVersionGetsAdditionalReplica` |
| `failover`, ef0ba57, 4205968 | A full disk failed a batch, and a read error stopped the engine while it committed the inputs singly. That input got `sync_failed` instead of the stop cause, so `Submit` did not repeat it | It gets the stop cause. `TestSubmitIsRepeatedAfterFailedCommit` |
| `failover`, ef0ba57, 4208857 | A node that had no address for a departed peer never probed it, and reported it as reached for good. The others took their links for broken, and gave it all instances | Only a peer that has just answered is reached. The seed passes with that. `TestPeerThatCannotBeProbedIsNotReportedAsReached` |
| `operator`, f3f3627, 13 | Caused by c4d60d8. A spare was promoted beside a silent voter, which left four voters, and readiness then let one of the three running ones go | The silent one is demoted in the same joint configuration. `TestUnresponsiveVoterIsDemotedWithThePromotionOfAnotherNode` |
| `operator`, c4d60d8, 5154488 | **A commit on one disk.** Readiness took a lost node for replaced once its replacement was a learner, still without data, so the next disk was deleted | Only voters count while a member is gone. The seed passes at its commit with that. `TestServiceIsNotReadyWhileReplacementIsLearner` |
| `operator`, c4d60d8, 5164947 | A leader had regained the instance twice, so a move backoff of 16 s kept it there when its link to the caller broke | With a broken link the backoff is 4 s. The seed passes at its commit with that. `TestBrokenLinkShortensMoveBackoff` |
| `operator`, c4d60d8, 5158109 | Five replicas. Of two silent voters, the promotion demoted the one that was still placed. The other then returned without a usable copy, which left four voters | A voter that is expected back is demoted last. The seed passes at its commit with that and 4d97585. `TestPlacedVoterIsDemotedLastAmongUnresponsiveVoters` |
| `operator`, 06aee5f, 6005601 | A leader of 80 ms promoted a spare, and gave the destroyed voter time to respond. That left four voters when the next node was removed | Silence from earlier terms counts. The seed passes with that. `TestNewLeaderDemotesUnresponsiveVoterWithItsFirstPromotion` |
| `operator`, 53a9cef, 7017001 | An error of the simulated operator. It skipped the first `init` because the chosen node was still opening, so the service rightly waited | It waits for that node. The seed passes with that. There is no scripted test |
| `failover`, 736e144, 10056020 | Two removed voters had become learners, which stay until their replacement votes. They counted as a move in progress, so that replacement was never added, and the instance kept two voters | Only a learner that is going to vote delays the next one. The seed passes with that. `TestRemovedLearnersDoNotBlockTheirReplacement` |
| `failover`, 8044527, 11050255, 11051671 and 11052932 | Caused by 2f04cf0, which stopped the rotating probe of every watched link. A node that watched the caller for another node then never noticed its own broken link, until that watch ended | Only the link of a node's own watch is skipped. All three seeds pass with that. `TestPeerThatIsWatchedForAnotherNodeIsReportedOnceItBecomesUnresponsive` |
| `raft-groups`, 53a9cef, 7495954 | A transfer raised the successor's term, and a partition hid that until the group had removed it. It refused its removal by a leader of an earlier term forever, and its pre-votes kept recreating an empty replica on another node | It reports its term, and the leader adopts that, which costs one election. The condition for a deletion is unchanged, since a deposed leader cannot know whether the replica was added again. The seed passes with that. `TestRemovedReplicaWithLaterTermIsDeleted` |
| `raft-groups`, 53a9cef, 7475393 | The headers of both log files were damaged, and their other batches were read in the order of the file names. An old state made the node look like a sole voter, so it refused to open. In the opposite case it would have discarded a real sole voter's log | The file ids order the batches. The seed passes at its commit with that. `TestLaterFileDecidesWhenBothHeadersAreDamaged` |
| `operator`, 47ec827, 8001101 and 8014969 | **A second deployment.** The caller dialed the founder just as that dialed it for its survey. The network abandoned the survey's dial, and a closed link counted as an answer | The survey dials again unless the connection was refused. Both seeds pass at their commit with that. `TestSurveyAsksPeerThatDialsSimultaneously`. The caller's return is [a separate change](second-deployment.md) |
| `operator`, 47ec827, 8000746 | A node marked itself as leaving on its own partial DNS answer, and crashed. The leader took that for a departure from a service without a spare, and demoted it after 3.4 s | A departure needs a `Shutdown` that the leader saw, or the leader's own DNS answer. The seed passes at its commit with that. `TestNodeWithPartialDNSAnswerKeepsItsVoteAfterCrash` |
| `operator`, f0c2e75, 8013840 | Two outgoing voters led in turn. Each committed the exit from a joint configuration and stepped down, which its followers noticed only after their timeout | A [last heartbeat](demoted-leader.md) starts the election. The seed passes at 47ec827 with that. `TestElectionFollowsDemotionOfLeaderAtOnce` |
| `lost-machines`, f0c2e75, 8204296 | The instance committed throughout, but shrunk limits had left it 4 s of queued transactions. Its `Hello`s to itself kept the monitor's `Update` behind all of them | Only a peer's `Hello` [holds later inputs back](input-fairness.md). The seed passes at 47ec827 with that. `TestLoopbackHelloDoesNotDelayNewestTransaction`. The monitor still takes a long queue for a stall |
| `restart-proof`, df18660, 12506205 | A rolled-back follower with a full disk sent no report, so its leader kept its old match index. Each rejection then caused the same append, at the speed of the link | The leader ignores a rejection at or below that index. The seed passes with that. `TestRolledBackFollowerWithFullDiskCausesNoMessageLoop`, in which the leader sent 6,567 frames a second |
| `lost-machines`, df18660, 12204060 | An error of the check. Two voters lost power, and the only copy of an entry that they may have acknowledged was in a damaged part file. That is a double fault, but only damage to `log-` files counted as a lost log, so no operator ran the `force` that the status asked for | Part files count too. The seed passes with that, and loses no commit. There is no scripted test |
| `lost-machines`, 29d4966, 13201413 | A kernel from `Open` read a damaged page during its `Shutdown`, which then advised a restore, although two replicas were intact | That `Shutdown` returns nil, and the next start gets a snapshot. The seed passes with that. `TestShutdownReturnsNoErrorForDamageThatNextStartRepairs` |
| `raft-groups`, 29d4966, 13477426 | An error of the scenario. It destroyed a node while another, which has no restart proof, was 2 s into its shutdown. That is the double fault that it means to avoid there | It skips that loss. The seed passes with that. There is no scripted test |
| `operator`, 29d4966, 13012228 | An error of the check. A node of three got SIGTERM while its own partial DNS answer omitted it, so it gave up its vote, as documented. It returned while one of the two voters was down, which is the second limit of G9 | The monitor counts such a node as unavailable until the service has all its copies. The seed passes with that. Requiring the leader's answer too would instead keep a really removed node voting under stale DNS |
| `restart-proof`, 35b9d04, 14508874 | An error of the scenario. A clone had superseded a replica, which learned that only after another node had been destroyed. Its new start had no proof, which is the double fault | The scenario recognizes that, and calls its operator. The seed passes after one `force`, and loses no commit. There is no scripted test |
| `raft-groups`, 35b9d04, 14466907 | A false warning of a clone. An empty replica had logged its first start, and so never raised its generation above those of its removed predecessors. A former member later passed one of those on | It raises it once. That changes the seed's run, so I also applied it to that one start alone, with which the seed passes. It now has [a test](untested-fixes.md) |

## Speed and the largest run

`go run ./cmd/testbed sim --scenario NAME --seed FIRST --seeds COUNT` runs 1 to 15 seeds per core-second, with the invariants checked in every cycle.

At `690bdaa`, none of 100,500 new seeds of twelve scenarios failed.
