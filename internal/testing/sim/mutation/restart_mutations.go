package main

import (
	"context"
	"slices"
)

// scriptedMutation is a mutation that a test must detect.
type scriptedMutation struct {
	testName string
	mutation
}

func (m scriptedMutation) detectInTest(ctx context.Context) (string, error) {
	mutated, err := m.mutateSource(".")
	if err != nil {
		return "", err
	}
	return findFailingCheck(ctx, mutated, []string{"test", "-vet=off", "-run", "^" + m.testName + "$", m.getTestDirectory()})
}

func (m scriptedMutation) getTestDirectory() string {
	switch {
	case slices.Contains(recordMutations, m):
		return "./internal/integration"
	case slices.Contains(orchestratorMutations, m):
		return "./internal/testing/sim"
	case slices.Contains(kernelMutations, m):
		return "./internal/apitest"
	case slices.Contains(databaseMutations, m):
		return "./internal/database"
	case slices.Contains(searchMutations, m):
		return "./internal/protocol"
	case slices.Contains(logMutations, m):
		return "./internal/replication"
	}
	return "./internal/testing/sim/groups"
}

var scriptedMutations = slices.Concat(
	restartMutations, recordMutations, orchestratorMutations, formationMutations, kernelMutations, databaseMutations, logMutations, searchMutations,
)

var formationMutations = []scriptedMutation{
	{"TestFirstStartWaitsForEveryReplica", mutation{"second_bootstrap", "replication", "canFormGroup",
		`g.hasEnoughAnswers()`, `true`}},
}

// restartMutations break the rules of replication/restart_proof.go, and the policy of demotion.
var restartMutations = []scriptedMutation{
	// Rule 1.
	{"TestCrashDuringSyncKeepsProof", mutation{"pending_checksum_is_not_stored", "replication", "writeBatch",
		`l.proof.StorePendingChecksum(checksum)`, ``}},
	{"TestRolledBackLogIsNotProved", mutation{"synced_checksum_lags", "replication", "writeBatch",
		`StoreSyncedChecksum(checksum)`, `StoreSyncedChecksum(file.checksum)`}},
	// Rule 2.
	{"TestRolledBackLogIsNotProved", mutation{"any_checksum_is_a_proof", "replication", "verifyRestartProof",
		`lastChecksum != synced && lastChecksum != pending`, `synced == 0 && pending == 0`}},
	// Rule 3.
	{"TestRolledBackLogIsNotProved", mutation{"unconfirmed_start_is_proved", "replication", "startAfterOpen",
		`isProved && g.IsConfirmed`, `g.IsConfirmed = isProved && g.HasHistory; g.IsConfirmed`}},
	// Rule 4.
	{"TestProvedStartSupersedesNoOtherHost", mutation{"proved_start_raises_generation", "replication", "getProvedSuccessor",
		`Generation: s.Generation`, `Generation: s.Generation + 1`}},
	{"TestProvedStartKeepsLowerBound", mutation{"proved_start_forgets_floor", "replication", "startAfterOpen",
		`g.node.counters.ProvedStarts++`, `g.LowerBound = position{}`}},
	// Rule 5.
	{"TestPromotedLearnerRefusesSupersededStart", mutation{"promotion_omits_starts", "replication", "commitConfiguration",
		`g.mergeStarts(parseStarts(change))`, ``}},
	// Rule 6.
	{"TestVoteIsRequestedAfterTermIsSynced", mutation{"vote_is_requested_before_sync", "replication", "handleOutput",
		`case raftpb.MsgVote:`, `case raftpb.MsgSnap:`}},
	{"TestReturningVoterResetsCampaignBackoff", mutation{"new_start_keeps_backoff", "replication", "recordStart",
		`if g.isCampaigning`, `if false`}},

	// Demotion and replacement.
	{"TestLearnerWaitsUntilItsStartIsCommitted", mutation{"leader_alone_confirms_learner", "replication", "isCommittedLearner",
		`latest.Configuration.Index > c.firstLeaderReply.Last.Index &&`, ``}},
	{"TestUnresponsivenessIsCountedAcrossLeadersAndRestarts", mutation{"restarted_leader_ignores_silences", "replication", "handleReport",
		`l.extendUnresponsivePeriods(received.UnresponsivePeriods)`, ``}},
	{"TestOutdatedUnresponsivenessDemotesNobody", mutation{"outdated_silence_is_kept", "replication", "recordUnresponsivePeriods",
		`&& !received.IsExact`, ``}},
	{"TestDepartingNodeCompletesMajorityOnItsReturn", mutation{"departing_node_is_demoted_at_once", "replication", "mustDemote",
		`isDeparting && !f.peer.hasExited`, `isDeparting`}},
	{"TestNodeThatDoesNotReturnBlocksNoReboot", mutation{"departing_node_votes_for_a_minute", "replication", "mustDemote",
		`hasProofs && !isDeparting`, `hasProofs`}},
	{"TestLearnerIsPromotedOnSyncedStateOnly", mutation{"report_precedes_sync", "replication", "sendReport",
		`!g.node.log.isFlushing && g.node.log.next.isEmpty()`, `true`}},
	{"TestRestartedLeaderStillHasEntriesForFollower", mutation{"rotation_ignores_followers", "replication", "retainsOlderFile",
		`g.HasData &&`, `false &&`}},
	{"TestReturningMemberIsNotTakenForClone", mutation{"returning_member_reuses_generation", "replication", "getLeastGeneration",
		`c.configuration.Index *`, `0 *`}},
}
