# Tests that failed or skipped themselves now and then

| Test | Cause | State |
|---|---|---|
| Any skipped test | CI did not notice it | `.ci/test` fails on a skip that `.ci/expected-skips` does not list. The short run under the race detector is exempt |
| `TestMovedDatabaseAcceptsTransactionsWhenOpenReturns` | It skipped itself if `Open` reached its timeout of 1 s | The test raises that timeout, and always asserts |
| `audit --dns` | No pause hit a leader, so one promise was untested | Its long pause now selects a leader. Seven of them gave 65 observations |
| `operator`, seed 2165 at 8ac6036 | The simulated release with a higher schema version changed nothing, so it stored its version only at `Start`. An older node rightly followed it | That release now creates a table. The check is unchanged |
| `faults`, seed 951 at 7f5ec8c | The liveness check used a process that had exited during its previous request | Fixed |
| `go test ./...` on a busy machine | The simulator's tests can exceed Go's 10 minutes | `make test` has CI's 20 minutes |
| `overload-3000` | A fast drain leaves no 5 s in which to measure | Such a run now adds a second overload, and requires the same goodput in it. `TestGoodputIsMeasuredAfterDrainThatEndsWithHandshakes` has the old failure without that |
| `TestLateReloadOfTheDirectoryMovesNoInstanceInCircles` | 32 tests under the race detector contend for the mutex of SQLite's allocator | One run with `-parallel 32` passed on a busy machine. The test took 22 s, as it did before, so the contention remains. `-parallel 8` stays, since the mutex is in the driver and a deployment has one node in a process |
| The simulator's commit monitor | It takes a long queue for a stall | A confirmed `Update` of the workload now counts as a commit for G11, with the same 2 s or 5 s. A probe behind such transactions gets 10 s, which is **looser** for a queue. `TestCommitMonitorDistinguishesQueueFromStall` |
| `TestSlowPathsKeepThroughputOfBacklog` | Its lowest rate was 2% above its limit | It is deterministic, but a change of the code acts like another seed. Of seeds 1 to 12, seed 6 fails: 808 calls a second behind a callee's slow sync, against a limit of 825. The next lowest is 851. **Open:** the limit stays, and more throughput is speed work |
| `lost-machines`, seed 343 at 4d20564 | After a double fault, the simulated operator gave up because `GetStats` failed on a node that had been in `Shutdown` for a minute | It uses the replicas that such a node still lists, and the seed passes. That `Shutdown` waited, as a trace shows, for the lost copy of an instance that needed `force`, because the instance's pinned node still reported it as ready. The wait ends with `force`, its context or after 5 minutes, as documented, so it is unchanged |
| `TestOverloadCausesNoElectionAndNoDemotion` | It blocks a leader for 4 s, which is close to the election timeout under its latency | It is deterministic, but 7 of 16 other seeds fail it, so a change of the schedule can too. **Open:** not traced. The simulated storage of groups omits the backup's lock, with which its seed failed |
| `.ci/run` | Process ids wrap around, and `wait` failed with 127 for a background step that had passed | Each such step records its success in a file |
| `TestWALStaysBoundedUnderOverlappingViews` | [A bug](bugs/busy-writer-misses-pause-of-views.md) that needs slow commits | Fixed. The test has a fake clock, a case with long transactions, and a limit of 4 times the WAL's instead of 12 |

## Tests under injected delays

The tests on real clocks ran on shared, overloaded cores in three ways: with the race detector, with random suspensions of the whole process
of up to 2.5 s, and as a patched build that delays syncs by up to 0.8, 1.6 or 3.2 s, and some wakeups by a quarter of that. Suspensions alone
failed no test without the race detector.

| Test | Cause | State |
|---|---|---|
| `TestLargeBodiesTakeTurns` | With the race detector, a request reached its 15 s in the queue | It repeats a 429 or 503 up to 7 times, as a client would. A share that is never released still fails it |
| `TestLargeMigrationReachesFollowersOutsideTheSharedLog` | With the race detector, `randomblob` used up the test's 90 s | The 12 MB are a parameter. Alone, it takes 5 s instead of 25 |
| `TestRemovedLineOfDeadNodeKeepsTheOtherCopies` | With the race detector and suspensions, it had not finished after 90 s. A congested leader delays moves by up to 30 s, but that was not traced. `TestRacingCommandsRedriveEachCallOfAnOutageOnce` took 74 s | `kerneltest.Timeout` is **three times as long with the race detector**. CI's other run of each test keeps 90 s |
| `TestRandomBitFlipsGiveNoWrongValue` | 250 starts shared one timeout, which slow syncs used up | Each start has its own |
| `TestRunChecksCallsAndMeasuresFloor` | No call of the floor finished in a window of 1.5 s | It doubles the window until one does. So does `TestFloorSyncsEachWriteOnAMajority`, until it has 20 calls |
| `TestPageShowsStepsWithTimes` | It ran across midnight, after which the page shows dates | It accepts a date |
| `TestTransactionFunctionCannotUseOtherInstances` | A slow sync moved the instance, and the test panicked | It follows the move |
| `TestRedriveByFilterSelectsExpiredRedrive`, `TestExpiredCompensationIsReportedAndRedriven` | By reading: a call had to finish within 2 s | Its timeout is 10 minutes, which a clock offset ends |
| `TestBlockedWriterIsLoggedAndFailsLiveness` | By reading: a slow function at the start could log the awaited text | It waits for the whole expected record |
| `TestRedriveFindsDoneCompensationOfAnotherInstanceAfterRetention` | By reading: the result could expire before the wait | It accepts `ErrExpired`, which a refused re-drive cannot have |
| `TestOlderSchemaVersionNeverRunsMigratedInstance`, `TestRequestInStalledCommitEndsWithItsContext`, `TestShutdownNamesCopiesThatAnEmptyNodeStillLacks` | Each failed once with syncs of over 1 s. The logs of the first two show an unplanned move, and the third had a demoted voter | **Open:** many tests of several nodes assume that nothing else moves an instance. None failed so with syncs of up to 0.8 s, or on the real disk |

## The cleanup of the HTTP tests

`TestOldReleaseRefusesOnlyASignalWhoseKeyIsUnused` failed once in its cleanup, while two CI runs shared the machine: the first `Shutdown` returned `ErrReplicasNeeded`.
That cleanup passes a context that has ended, and no test waits for all copies, so the refusal is a valid answer. The state of the replicas in that run was not recorded.
The cleanup now accepts that one error, which is looser. The tests' own assertions are unchanged, and the simulator checks `Shutdown` against G10.

## Tests on starved cores

Two runs of CI on a busier machine each failed one test that had always passed. So the packages with real clocks ran in a loop, four at a time on four cores with 12 parallel
tests each, some under the race detector. Most runs also had pauses of the process, or freezes of their own ext4 image, of up to 2.5 s. The loop reproduced the second failure at its first attempt.

| Test | Cause | State |
|---|---|---|
| `TestSQLBlocksNeitherCallsNorAHandover` | A command prints a progress line after 10 s, and `randomblob` took that long under the race detector. The first guess, a race between two errors, was wrong | The CLI's tests omit progress lines, which have their own test. With `zeroblob` it takes 1.3 s |
| `TestSQLReturnsTheRowsOfEveryInstanceOrNone` | **A bug.** A client that timed out closed its connection, and could still read the node's `internal: context canceled`. The command then ended without a retry | Fixed, with `TestStreamIgnoresTheNodesErrorForItsOwnCancel` |
| `TestNodeThatHasLeftNoLongerVotes`, `TestRemovedLineOfDeadNodeKeepsTheOtherCopies` | They wait until a node is dead. Congestion multiplies that timeout, so they took up to 90 and 54 s | Their timeouts grow a tenth as fast: 22 and 15 s under load |
| `TestHostResumesAfterAKillAndSummariesMerge`, `TestDestroyedHostsAreReplacedOrLeftOutOfTheCheck` | The timeline began 1 and 3 s after the hosts were launched, whether or not they ran | If an instance is missing at the start, the hosts are discarded before any fault, and the delay doubles |
| `TestCallWithoutKeyAvoidsInstanceWhoseHandlerFailsQuickly` | One slow sync of the healthy callee diverts calls, as it should | It uses simulated time, with the same bound |
| `TestStatusReportsChildThatKeepsFailingUntilItIsRepaired` | During a slow commit, `status` shows only that the instance waits | It waits for each output |
| `TestDeletedArchiveGetsAnotherBase` | By reading: the deletion fell between the parts of a base and its manifest. The node looks only for the manifest | The test waits until no base is due. Such a base stays broken until the next one, and `archive --verify` is the check for it |
| `upgrades/rolling-upgrade` | Its pauses got a node reported as slow. A busy host extends that hold to 10 minutes, and CI's host is always busy | It accepts that one report, which is **looser.** Every instance must still be healthy |
| `TestOutdatedUnresponsivenessDemotesNobody` | On 10 of 40 seeds, the node that it killed was the leader. No successor knows that node's exact silence, so the outdated one demotes it after 10 s instead of 60 | It kills a follower. The early demotion is safe, and unchanged |
| `TestPageShowsNodesReplicasAndFailover` | The instance moved while the page loaded, so the test stopped a follower | It finds the leader afterwards |
| `TestPeerThatMissedTheRecoveryOfAnEmptyDatabaseFencesItAgain` | A peer had 1 s to answer | The recovery waits for it |
| `TestPairGainsThirdNodeInColdStart` | Its cleanup began before the third node voted, which `Shutdown` rightly reports | It requires that vote. The cleanups in `apitest` and `archive` accept `ErrReplicasNeeded`, which is **looser** |
| `TestOperatorQueryStartsRepairOfDamagedReplica` | It damaged a page that the query did not read from the file, probably after a blocked checkpoint, and then waited for ever | It waits for a complete checkpoint: 0 failures in 24 runs under the race detector, against 4 in 19 |
| `TestRecoveryNamesPeriodOfExpiredCallThatWasOpenInBackup` | [A bug](bugs/recovery-beside-log-waits-for-leader.md) | Fixed |
| `TestOlderSchemaVersionNeverRunsMigratedInstance` | Repeated pauses of up to 2.5 s got the only node that had not restarted reported as slow | **Open,** like any test that expects a placement |
| `TestBackupRefusesEmptyUnconfirmedDatabase` | `Open` returns after 2 s on a frozen disk, and the fence follows | **Open** for each test that expects a fence from `Open` |
| `TestPageStaysLiveWhileInstanceHangs` | A dozen browsers on one core used up its 90 s | Unchanged |

Load also hides races. The pair's test never failed in that loop, but did in 4 of 9 runs alone. So 894 tests then ran in a process each, the short ones nine times, and no other failed.
That was without the race detector. The recovery's bug and the damaged page showed only with it, in a process of their own.

## A fence after `Open` has returned

At a load average of 400 on 32 cores, `TestBackupRefusesEmptyUnconfirmedDatabase` failed in 6 of 8 runs, and another test in 3. They expected `ErrFenced` from `Open`, which is documented to return a waiting kernel
after its timeout of one or two seconds. That kernel was then fenced. `OpenAndGetFence` accepts the later fence only if `Open` took a second or more, and replaces `Open` in 11 such assertions.
