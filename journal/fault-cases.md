# Faults of similar systems, as tests

Users of other inbox, outbox, queue and workflow libraries have reported the faults below. We read
the reports as excerpts and did not reproduce them. Each kind of fault became a test here. A test
without a package is in the root package, and uses the public API on real sockets and files.

| Fault | Reported in | Test | At full size |
|---|---|---|---|
| Duplicate after the deduplication record expired | Wolverine | `TestDuplicateIsRefusedThirtyDaysAfterGC` | `testbed run retention` |
| Effect and inbox status commit separately | Wolverine | `TestKillAtEachCommitPointLeavesOneEffect` | `testbed sim` |
| A duplicate is never acknowledged | Wolverine | `TestFrameOfMixedDuplicatesStallsNothing` | |
| Cancel lost during a reconnect | River | `TestCancelSurvivesPartitionAndRestarts` | |
| Cancel races completion | DBOS | `TestCancelOutcomeMatchesEffectInEveryOrder` | `testbed run cancel-race` |
| Cancel ignored during backoff | Restate | `TestCancelDoesNotWaitForRetryBackoff` | |
| Cleanup falls behind under load | NServiceBus | `TestRetentionEndsLookupBeforeIdempotencyKey`, `TestRetentionBytesEndsRetentionEarly` | `testbed run retention` |
| A sequence gap is skipped | Watermill | `TestRollbacksLeaveNoSequenceGap` | |
| A restore invalidates the cursor | Watermill | `TestOpenFencesRestoredDatabase`, `TestRestoredCallerThatAdvancedIsFencedOnReconnect` | `testbed run storage-faults` |
| Retry storm | Dapr | `TestProbesOfStoppedPeerDoNotScaleWithBacklog` | `testbed run backlog` |
| A handler that kills its process never fails | MassTransit | `TestHandlerThatKillsItsProcessFailsAlone`, `TestHookThatKillsItsProcessIsSuspended` | |
| Head-of-line blocking | MassTransit | `TestStalledPeersDoNotBlockHealthyPeer` | |
| Jobs stuck after a crash | River | `TestRunResumesPromptlyAfterEachKill`, `TestHealthyAttemptIsNeverRestarted` | `TestLongCallSurvivesKillsOfBothSides` with `-long-call 30m` |
| WAL growth | GoToSocial | `database.TestWALStaysBoundedUnderOverlappingViews`, `database.TestWALShrinksAfterLongReader` | |
| Autocommit after a cancelled context | go-sqlite3 | `TestWritesAfterIgnoredErrorNeverAutocommit` | |
| Commits lost on power loss | msgvault | `database.TestEveryCommitSurvivesPowerLoss`, `TestTxDeniesStatementsThatAffectItsBatch` | `testbed run storage-faults` |
| A SQLite release with a checkpoint race | Litestream | `database.TestConcurrentCheckpointsLoseNoCommit` | |
| A clock step drops a timer | Temporal | `TestClockStepLosesAndRepeatsNoTimer` | `testbed sim` |
| Shutdown treated as a cancel | Temporal | `TestShutdownUnderLoadNeverCancelsOrFails` | `testbed run freight` |
| A job without a handler is discarded | River | `TestRollingDeployOfNewMethodFailsNoCall`, `TestRollbackOfDeployKeepsAcceptedCalls`, `TestUnknownMethodFailsAfterRejectionTimeout` | |

The Go tests assert outcomes, not speed, so that a loaded machine cannot fail them. Latency, memory
and file size are measured only by the scenarios in the last column. For head-of-line blocking, that
leaves the healthy peer's latency and the CPU use unmeasured.

## What the tests found

The tests were written from the API's documentation before the engine existed. I expected the cases
above to find bugs. None did, probably because the design was written against the same list. The
defects were elsewhere:

| Defect | Found by | Fix |
|---|---|---|
| On a full disk, a rolled-back Hello was answered at once, which requested it again: about 4,000 failed commits in 100 ms | Seed 36 of the freight simulation | Only the resend timer answers; `TestHandshakeOnFullDiskBacksOff` |
| A `Sleep` that its context interrupted counted as complete, so a retry skipped the rest | `TestInterruptedSleepIsNotComplete` | The step keeps its wake time |
| A replayed attempt moved `Status.Progress` back through earlier stages | Writing the freight example | The run stores the step count of its latest report |
| A nil handler was accepted, and a zero `CallOption` panicked | Tests of invalid input | `Start` reports the first; the second has no effect |

Wrong guesses in the tests themselves:

- I expected a restart two hours later to end a one-hour retention at once. Retention counts from the
  end of a record's segment, and the open segment's timer starts again at `Open`, so it is a minimum.
  The tests now advance the clock in steps until GC has run.
- I expected a detached child to escape `OnCompensate`. It escapes only the cancel, and the
  documentation now says so.
- The first regression test for the Hello loop, with a remote peer and a bound on elapsed time, also
  passed without the fix. Its replacement counts rollbacks, and fails without it.
