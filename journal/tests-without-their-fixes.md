# Tests without their fixes

Each of A1-A27, A29, A31, B1-B29, C1-C31 and D1-D24 has a Go test that was seen failing without its fix. The table has the tests that their journal files name.

- **Parent of a commit:** that commit added the test. Its test files and `internal/testing` ran on its parent, without the declarations that did not compile there.
- **0579392:** the same on that release, for a test that was added after its fix.
- **Mutation:** the current test ran on the current code, with the stated change.

The first two measure a test as it was added, and remove all fixes of a commit together. No method shows that each part of a fix has a test.

One part was found without: `TestStepReuseOfEarlierFormatKeepsFailureThatEffectMayHaveFollowed` (B18) passes if a child step does not take the time of its call. The second test of B18 covers that.
The first test of C22 passes on the parent of 4c09e2cf, which already had a part of the fix. Its second test covers a run that has lost only some children.

| Row | Test | How | Result |
|---|---|---|---|
| A1 | `TestLargeReplicaAppliesEntriesDuringItsVerification` | 0579392 | Fails |
| A1 | `TestReplacedDatabaseIsKeptUntilSnapshotIsVerified` | 0579392 | Fails |
| A1 | `TestSecondSnapshotNeedsNoSpaceForThirdCopy` | Parent of 8ac6036b | Fails |
| A1 | `TestStalePageOfClosedReplicaPreventsTakeover` | 0579392 | Fails |
| A2 | `TestSingleCopyDoesNotReadPageWhoseWriteWasLost` | 0579392 | Fails |
| A2 | `TestStalePageOfLeaderIsNeitherReadNorSent` | 0579392 | Fails |
| A2 | `TestStaleWALFrameFailsMergeAfterLeadership` | 0579392 | Fails |
| A2 | `TestStaleWALFrameIsNeitherReadNorCopied` | 0579392 | Fails |
| A3 | `TestForkWithHigherTermStopsInsteadOfReplacingCommittedEntries` | Parent of 834bb1e8 | Fails |
| A3 | `TestImageOfSoleVoterDoesNotLeadInPartition` | Parent of 834bb1e8 | Fails |
| A4 | `TestFullDiskCommitsNothingBesideTemporaryTable` | Parent of 4a40e74d | Fails |
| A5 | `TestForcedInitConfirmsListedNodesWhilePeerIsSilent` | Parent of 14481917 | Fails |
| A5 | `TestNewDatabaseWaitsForConfirmersOfEveryService` | Parent of 14481917 | Not measured; it does not compile |
| A5 | `TestNewInstanceWaitsForServiceThatHasNotStarted` | Parent of 14481917 | Fails |
| A6 | `TestEmptyDatabaseServesNoClientWhilePeerIsSilent` | Parent of 14481917 | Fails |
| A7 | `TestInitWaitsForSilentServiceThatKnowsTheDeployment` | Parent of 14481917 | Fails |
| A7 | `TestListedServiceFormsOnlyAfterOtherServiceAnswers` | Parent of 14481917 | Fails |
| A8 | `TestBackupReplacesEmptyDatabaseOfRestartedNodes` | Parent of 14481917 | Fails |
| A9 | `TestBackupContinuesKnownGroupWithoutData` | Parent of 14481917 | Fails |
| A9 | `TestInterruptedRecoveryKeepsInstanceFenced` | Parent of 14481917 | Fails |
| A10 | `TestFailoverToNodeWithEarlierDirectoryMovesNoShard` | Parent of 2bc2899e | Fails |
| A11 | `TestFailoverOfPeerToNodeWithEarlierDirectoryKeepsDrain` | Parent of 2bc2899e | Fails |
| A12 | `TestMajorityOfStaleRecordsGetsNoCall` | Parent of c5411009 | Fails |
| A12 | `TestOtherDeploymentOpensNoStreamOnDialedLink` | Parent of d81f6976 | Fails |
| A13 | `TestBackupContinuesKnownGroupWithoutData` | Parent of 14481917 | Fails |
| A13 | `TestForceRestoresBackupWhileMemberIsUnresponsive` | Parent of 14481917 | Fails |
| A14 | `TestFollowerNoticesReplacedFile` | 0579392 | Fails |
| A15 | `TestDrainedInstanceAnswersNoQuery` | Parent of 60fa0d88 | Fails |
| A16 | `TestFirstClaimWaitsForInstanceThatNobodyHasMet` | Parent of 60fa0d88 | Fails |
| A17 | `TestServiceThatIsListedAgainKeepsItsInstanceCount` | Parent of 60fa0d88 | Fails |
| A18 | `TestRolledBackSingleCopyRepeatsNoCallWhileCalleeIsUnresponsive` | 0579392 | Fails |
| A18 | `TestSingleCopyWithoutRestartProofExecutesNothingUntilPeerAnswers` | Parent of cb562709 | Fails |
| A19 | `TestImageOfSoleVoterDoesNotLeadInPartition` | Parent of 834bb1e8 | Fails |
| A20 | `TestFileWithSurplusPagesBecomesReplica` | Parent of 005ba756 | Fails |
| A21 | `TestOfflineMigrationOfEveryReplicaContinuesFromLeadersFile` | Parent of d2c24939 | Fails |
| A22 | `TestRestartProofTellsDamagedLastBatchFromTornOne` | Parent of 005ba756 | Fails |
| A23 | `TestDamagedBlockOfLastCommitIsRepairedAfterPowerLoss` | Parent of 22c985e3 | Fails |
| A23 | `TestRecordRepairsExactlyOneBlock` | Parent of 22c985e3 | Not measured; it does not compile |
| A24 | `TestDeletedFileStopsWriter` | Mutation: The writer omits `CheckFiles` | Fails |
| A24 | `TestDeletedLogFileRefusesWrites` | Parent of 005ba756 | Fails |
| A25 | `TestDrainFailsWhileFailedCallCanBeRedriven` | Mutation: `Drain` omits `checkNoFailedCalls` | Fails |
| A26 | `TestSecondLossListsEntriesOfFirstSeparately` | Mutation: `addChannelFinding` treats no channel as earlier | Fails |
| A27 | `TestRecoverForcesReplicaOnlyOnRequest` | Parent of 8f707e8b | Fails |
| A29 | `TestPartitionWithoutMembershipFilesKeepsDeploymentID` | Parent of c8ddb2e0 | Fails |
| A31 | `TestBackupThatRunningInstanceDisplacesIsKeptAndReported` | Parent of 76fc2f56 | Fails |
| B1 | `TestRedriveKeepsEndOfChildThatHandlerLearnedWithoutChildWait` | Parent of 6476a39e | Fails |
| B1 | `TestRedriveKeepsToleratedFailureWithTextOfCause` | Parent of fe214200 | Fails |
| B1 | `TestRedriveRepeatsReturnedFailureThatEffectFollowed` | 0579392 | Passes; it is a control |
| B2 | `TestRedriveIsSuspendedIfRepeatedChildSelectsAnotherBranch` | Parent of fe214200 | Fails |
| B2 | `TestRedriveKeepsCompensatedWinnerOfSelect` | Parent of fe214200 | Fails |
| B3 | `TestRedriveContinuesFallbackThatFailedAfterItsEffect` | Parent of fe214200 | Fails |
| B3 | `TestRedriveRepeatsFailureWhoseFallbackHadNoEffect` | 0579392 | Passes; it is a control |
| B4 | `TestErrorMatchesSameTargetsInEveryAttempt` | Parent of fe214200 | Fails |
| B4 | `TestErrorWithUnexportedStateSuspendsReplayThatAsksForIt` | Parent of fe214200 | Fails, on the text of the suspension |
| B5 | `TestErrorsOfLoopAreReplayedInOrder` | Parent of fe214200 | Fails |
| B5 | `TestInterruptedSelectCanBeRepeatedInReplay` | Parent of fe214200 | Fails |
| B6 | `TestCompletedOperationsIgnoreEndedContextInReplay` | Parent of fe214200 | Fails |
| B7 | `TestDeferredHookEndsUnderSubmittersExecutable` | Parent of 9ede1f89 | Fails |
| B7 | `TestOnResultOfSubmitterOutlastsRollingDeploy` | Parent of 9ede1f89 | Fails |
| B7 | `TestOnResultOutlastsRollback` | 0579392 | Fails |
| B8 | `TestUndoHooksOutlastCancelUnderRollback` | 0579392 | Fails |
| B9 | `TestCompensationIsNotSubmittedToEarlierRelease` | Parent of 9ede1f89 | Fails |
| B9 | `TestForwardedSubmitOfOnAbortIsCompensation` | Parent of 9ede1f89 | Fails |
| B9 | `TestSubmitCarriesEveryFieldOfItsCall` | Parent of 9ede1f89 | Not measured; it does not compile |
| B10 | `TestOnlyItsIDCancelsCompensation` | Parent of 9c1bc4bd | Fails |
| B11 | `TestFreshRunDoesNotReleaseSuspendedRun` | Parent of fe214200 | Fails |
| B11 | `TestReplacedStepAtLaterPositionSuspendsRun` | Parent of fe214200 | Fails, on the text of the suspension |
| B12 | `TestChildThatReplacesSavedOneWithoutDeployIsReported` | Parent of 94df7071 | Fails |
| B12 | `TestStepOnPathOfRetriedErrorSuspendsNoUnchangedHandler` | Parent of fe214200 | Fails |
| B12 | `TestValueStepsInAnotherOrderContinueWithoutDeploy` | Parent of fe214200 | Fails |
| B13 | `TestPredatesAfterRollbackRunsOnlyOnePath` | Parent of fe214200 | Fails, on the text of the suspension |
| B14 | `TestDeclaredRenameFindsStepThatRollbackCompleted` | Parent of fe214200 | Fails |
| B15 | `TestBuildIsThatOfRunningExecutable` | Parent of fe214200 | Fails |
| B16 | `TestRedriveAfterDeployKnowsFailedChild` | Parent of fe214200 | Fails |
| B17 | `TestRedriveRefusesStepsOfEarlierRunFromBackup` | Parent of fe214200 | Fails |
| B18 | `TestStepReuseOfEarlierFormatKeepsFailureThatEffectMayHaveFollowed` | Mutation: An unknown order counts as no later effect | Fails |
| B18 | `TestStepReuseOfEarlierFormatRepeatsFailureThatOnlyEarlierChildPrecedes` | Mutation: `getPosition` ignores the child's `CreatedAt` | Fails |
| B19 | `TestRedriveWaitsForCallThatResultHookOfCompensationMakes` | Parent of f93ffc29 | Fails |
| B20 | `TestRedriveKeepsTimeoutThatPrecedesSignal` | Parent of fe214200 | Fails |
| B21 | `TestCompensationsOvertakeRedriveThatHoldsTheirOrderingKey` | Parent of f93ffc29 | Fails |
| B22 | `TestOnAbortContinuesAfterWaitOnceSlotIsFree` | Parent of 694a779a | Fails |
| B23 | `TestWaitEndsAtDeadlineOfItsContextDespiteEviction` | Parent of f93ffc29 | Fails |
| B24 | `TestDeployThatRemovesSignalWaitWakesEvictedRuns` | Parent of f93ffc29 | Fails |
| B25 | `TestSleepKeepsItsEndAcrossRedrives` | Parent of fe214200 | Fails |
| B26 | `TestAbandonedWaitContinuesOnlyWithSlot` | Parent of 10386547 | Fails |
| B27 | `TestReplayKeepsProgressBetweenChildWaits` | Parent of fe214200 | Fails |
| B28 | `TestCompensationInOrderingCycleOvertakes` | Parent of c5ca1e78 | Fails |
| B28 | `TestCompensationWaitsForHigherPayloadLimit` | Parent of c5ca1e78 | Fails |
| B28 | `TestRedriveAfterCommittedCancelNeedsForce` | Parent of c5ca1e78 | Fails |
| B28 | `TestRedriveKeepsPointOfNoReturn` | Parent of c5ca1e78 | Fails |
| B28 | `TestUndoHooksOutlastCancelUnderRollback` | 0579392 | Fails |
| B29 | `TestStatusReportsFailedCompensationUntilItIsCancelled` | Parent of 5284af02 | Fails |
| C1 | `TestOwnKeyWithHTTPPrefixBelongsToNoClient` | Parent of 7ebb9dbd | Fails |
| C2 | `TestCallAndWaitDoesNotDenyItsCommit` | Parent of 9ede1f89 | Fails |
| C2 | `TestNoErrorDeniesPossibleCommit` | Mutation: `convertRequestError` returns every error unchanged | Fails |
| C2 | `TestSubmitWithLostResponseDoesNotDenyItsCommit` | Parent of 9ede1f89 | Fails |
| C3 | `TestPartitionedLeaderDeniesNeitherCancelNorRedrive` | Parent of 9ede1f89 | Fails |
| C4 | `TestDoneCallIsReturnedWithoutAResponseThatJSONLacks` | Parent of c7bee0dd | Fails |
| C4 | `TestUndecodableResponseDoesNotBlameTheRequest` | Parent of c7bee0dd | Fails |
| C5 | `TestFieldThatAnEmbeddingDropsIsRefused` | Parent of 875f8597 | Fails |
| C6 | `TestTransactionFunctionCannotUseOtherInstances` | Parent of 9ede1f89 | Fails |
| C7 | `TestRequestThatEarlierTypeCannotDecodeIsNoConflict` | Parent of e28f7c20 | Fails |
| C8 | `TestRequestsThatDifferInZeroValuesConflictAfterRetention` | Parent of e28f7c20 | Fails |
| C9 | `TestResubmissionAfterRetentionIgnoresRemovedFields` | Parent of 4c09e2cf | Fails |
| C10 | `TestRepeatedAttemptOfCancelReportsThatItStoppedTheCall` | Parent of 9ede1f89 | Fails |
| C11 | `TestEveryNodeReportsTheSameStatusOfRedrive` | Parent of 9ede1f89 | Fails |
| C11 | `TestForwardedStatusCarriesEveryField` | Mutation: The response omits `Progress`, `FinishedAt` or `Redrives`; `Status` gains a field | Fails |
| C12 | `TestTimeoutIncludesDelayOfForwardedSubmit` | Parent of 9ede1f89 | Fails |
| C13 | `TestChangeBetweenStringAndBytesIsRefused` | Parent of 875f8597 | Fails |
| C14 | `TestMoveIntoAnEmptyStructIsRefused` | Parent of 875f8597 | Fails |
| C15 | `TestSchemaRefusesAValueThatTheNewTypeReadsDifferently` | Parent of 875f8597 | Fails |
| C15 | `TestSeveralValuesForOneFieldAreRefused` | Parent of 875f8597 | Fails |
| C16 | `TestBodyThatItsTypeCannotHoldIsRefused` | Parent of c7bee0dd | Fails |
| C17 | `TestMalformedQueryStringIsRefused` | Parent of c7bee0dd | Fails |
| C18 | `TestReadOnlyTransactionDeniesWrites` | Parent of b36fa10b | Fails |
| C19 | `TestTimeArgumentComparesWithEveryStoredLayout` | Parent of b36fa10b | Fails |
| C19 | `TestTimeComparisonHasTheQueryPlanOfAString` | Parent of aaf62d10 | Fails |
| C19 | `TestTimeComparisonSelectsTheSameRowsAsANumber` | Parent of 95ac3b63 | Fails |
| C20 | `TestParametersAreNumberedAcrossStatements` | Parent of b36fa10b | Fails |
| C21 | `TestStepInAWrappingWeekdayRangeCountsSundayOnce` | Parent of b09ae381 | Fails |
| C22 | `TestRunThatOutlastsItsChildrenShowsThemAsUnknown` | Mutation: `listChildren` ignores `ChildCount` | Fails |
| C22 | `TestRunThatOutlastsOneOfItsChildrenShowsThemAsIncomplete` | Mutation: `listChildren` ignores `ChildCount` | Fails |
| C23 | `TestRolledBackIDStaysUnknownAfterRetention` | Parent of 786f4e39 | Fails |
| C24 | `TestClientCanFollowTheRedriveOfItsCall` | Parent of 87db289d | Fails |
| C24 | `TestExplainBeginsNoTransaction` | Parent of 87db289d | Fails |
| C24 | `TestFaultsRepeatATransactionFunctionThatThenCommits` | Parent of f7601f13 | Fails |
| C24 | `TestNoZeroIsDecodedThatWasNotSent` | Parent of f7601f13 | Fails |
| C24 | `TestNodeWithAMistypedInstanceCountReportsItAndRejoinsOnAnEmptyDisk` | Parent of aaf62d10 | Passes; that behaviour needed no fix |
| C24 | `TestOmittedZerosDoNotHideAnUnknownMember` | Parent of f7601f13 | Fails |
| C24 | `TestOversizedQueryResponseDoesNotBlameTheRequest` | Mutation: `convertQueryError` converts nothing | Fails |
| C24 | `TestOwnKeyThatAClientHasUsedWaitsForTheUpgrade` | Parent of aaf62d10 | Fails |
| C24 | `TestQueryThatOnlyItsOwnerRefusesCanBeRepeated` | Parent of f7601f13 | Fails |
| C24 | `TestQuotedNullIsNoNumber` | Parent of 87db289d | Fails |
| C24 | `TestRefusalOfOneKeyKeepsTheStreamOfOtherQueries` | Parent of b3ff5e10 | Fails |
| C24 | `TestRepetitionThatANewFieldTakesBeyondTheLimitFindsItsKey` | Parent of f7601f13 | Fails |
| C24 | `TestRollbackOfReadOnlyTransactionKeepsTheWritesOfItsFunction` | Parent of 87db289d | Fails |
| C24 | `TestSameDigitsElsewhereDoNotHideARoundedNumber` | Parent of 87db289d | Fails |
| C24 | `TestSkipInFindFailureEndsOnlyItsSeed` | Parent of f7601f13 | Fails |
| C24 | `TestStoppedNodeAsksForRepetition` | Parent of 7cf01cfd | Passes; that behaviour needed no fix |
| C24 | `TestTimeArgumentBeyondYear9999IsRefused` | Parent of 95ac3b63 | Fails |
| C24 | `TestTooManySignalsIsNoKeyConflict` | Mutation: `too_many_signals` has no status | Fails |
| C25 | `TestDoubleClickSelectsOnlyTheCallsOfOneCode` | Parent of 8ded18e1 | Fails |
| C25 | `TestSecondClickOfADoubleClickConfirmsNothing` | Parent of 8ded18e1 | Fails |
| C26 | `TestSelectionKeepsItsRowsWhileOtherCallsFail` | Mutation: The listing never pauses | Fails |
| C27 | `TestLateOutcomeDoesNotReplaceAnotherConfirmation` | Parent of 8ded18e1 | Fails |
| C28 | `TestSearchFindsValueThatLooksLikeALabel` | Parent of 8ded18e1 | Fails |
| C29 | `TestOwnPageOfANodeNamesTheRecordsThatItLacks` | Parent of 8ded18e1 | Fails |
| C30 | `TestRefreshesResumeAfterOneSlowResponse` | Parent of 8ded18e1 | Fails |
| C31 | `TestFilterByInstanceAndAnotherServiceSelectsNothing` | Parent of 8ded18e1 | Fails |
| D1 | `TestWatchOfFormerOwnerOfAddressLeavesLinkToNewOwnerOpen` | Parent of ded00720 | Fails |
| D2 | `TestCorruptionErrorOfIntactFileAbortsOnlyTransaction` | Parent of 4a40e74d | Fails |
| D3 | `TestScaleDownDuringRolloutKeepsEveryMajority` | Parent of d5d1f7de | Fails |
| D4 | `TestPodRecreationBesideUnresponsiveHostNeedsNoOperator` | Parent of d5d1f7de | Fails |
| D5 | `TestDiskThatStallsUnderLargeTransactionLosesLeadership` | Mutation: `tickDatabase` writes no record | Fails |
| D5 | `TestReplicaIsInUseDuringEveryWriteOfItsLeader` | Mutation: The writer does not call `beginOperation` | Fails |
| D6 | `TestLongViewDelaysNeitherSyncNorSnapshot` | Parent of d2c24939 | Fails |
| D7 | `TestLargeResponseWaitsForItsConnection` | Mutation: `sendResponse` sends at once | Fails |
| D7 | `TestQueryWithDelayedResponseIsNotRepeated` | Parent of f9e3b42e | Fails |
| D8 | `TestOpenOnFullDiskFreesSpaceOfDiscardedFrames` | Parent of d2c24939 | Fails |
| D8 | `TestRollbackOnFullDiskFreesItsSpace` | Parent of d2c24939 | Fails |
| D9 | `TestFullFollowersRefuseLargeChangeAndFreeItsParts` | Parent of c135625b | Fails |
| D9 | `TestLargeChangeNeedsSpaceForGrowthOnMajorityOnly` | Parent of c135625b | Fails |
| D10 | `TestSpacedCrashesDuringOneHandlerDelayNoFailover` | Parent of 5a8c49b3 | Fails |
| D11 | `TestConnectionResetsAreNoCrashes` | Parent of 5a8c49b3 | Fails |
| D12 | `TestProofOfLogOnAnotherVolumeIsKept` | Parent of 5a8c49b3 | Fails |
| D13 | `TestDepartingLearnerIsNotPromoted` | Parent of d0f7affa | Fails |
| D13 | `TestShutdownOfDiscoveredVoterReportsItsDiskAsNeeded` | Parent of d5d1f7de | Fails |
| D14 | `TestNodeWithPartialDNSAnswerKeepsItsVoteAfterShutdown` | Parent of d5d1f7de | Fails |
| D15 | `TestStaleReplicasAskTheLeaderThatAddsThem` | Parent of 5a8c49b3 | Fails |
| D16 | `TestReplicaIsReplacedOnlyIfItStaysUnreadable` | Mutation: `isUnreadable` is false | Fails |
| D17 | `TestSavepointBesideRunningWriteFailsOnlyItsFunction` | Parent of 4a40e74d | Fails |
| D18 | `TestWaitsLeaveLeaderWithBlockedWriter` | Parent of e4ace7c5 | Fails |
| D19 | `TestAddressThatOnlyStallsLosesItsSlotsEarly` | Mutation: `stallingAddressTimeout` never expires | Fails |
| D20 | `TestRemovedInstancesStartWhenTheyAreListedAgain` | Parent of 5a8c49b3 | Fails |
| D21 | `TestRemovedInstanceLeavesEveryNodeReady` | Parent of 5a8c49b3 | Fails |
| D22 | `TestSoleVoterRefusesChangeThatItsLogCannotStore` | Parent of c135625b | Fails |
| D23 | `TestLostPodIsReplacedAlthoughSiblingHasItsAddress` | Parent of 5a8c49b3 | Fails |
| D24 | `TestBrokenLinkBetweenBusyNodesOfOneServiceIsNoticedSoon` | Parent of 5a8c49b3 | Fails |
| hot-shard-never-released | `TestScanOfReleasedShardEndsWhileEntriesAreAddedFasterThanItReads` | Mutation: The scan ignores `scanBound` | Fails |
| http-stopped-call-is-redriven | `TestCancelOfExpiredRedrivePreventsAnotherRedrive` | Mutation: `serveCancel` skips final calls and those with `CancelRequested` | Fails |
| second-shard-move-deadlocks | `TestOnlyClaimReleasesIdleShardsWhileAnotherShardHasOpenRun` | Mutation: A key query sets `isClaimed` | Fails |
| key-queries-poll-for-hours | `TestKeyQueryIntervalFollowsLongerRetention` | Mutation: The interval ignores `Retention` | Fails |
| drain-counts-unlisted-runs | `TestDrainExplainsThatUnacknowledgedResultCountsAsOpenRun` | Mutation: The message lacks the note | Fails |
