package main

// recordMutations break the safety rules of the membership record. Tests of package integration detect them.
var recordMutations = []scriptedMutation{
	// An instance is created once.
	{"TestListedInstanceIsNotCreatedAgainWithoutARestore", mutation{"recorded_instance_is_created_again", "node", "mayCreateOwnGroup",
		`n.isNewInstance(self)`, `true`}},
	// The instances of a replaced service are fenced.
	{"TestReplacementFencesRecreatedServiceThatHasNotRun", mutation{"replaced_instances_are_not_fenced", "node", "fenceUnreplacedService",
		`case replacedID == 0 ||`, `case true ||`}},
	// No sole voter leads while the replica count is above 1.
	{"TestDiskImageFromBeforeReplicationNeverLeadsAlone", mutation{"sole_voter_leads_alone", "replication", "mayLeadAlone",
		`getMajority(placement.ReplicaCount)`, `1`}},
	// The replica count falls only when the directory says so.
	{"TestRemovedLineOfDeadNodeKeepsTheOtherCopies", mutation{"replica_count_follows_node_list", "node", "chooseReplicaCount",
		`min(n.record.GetReplicaCount(), directory.DefaultReplicas),`, ``}},
	// A node has left only when the configurations exclude it.
	{"TestLastNodesNameTheirCopies", mutation{"shutdown_ignores_needed_copies", "node", "assessEvacuation",
		`return need`, `return replicaNeed{isChanging: need.isChanging}`}},
}

// orchestratorMutations break departure, readiness and replacement. Scripted tests of package sim detect them.
var orchestratorMutations = []scriptedMutation{
	{"TestRebootAfterScaleBelowReplicasNeedsNoOperator", mutation{"removed_node_keeps_its_vote", "node", "listIrreplaceableNodes",
		`!n.hasTooFewNodes()`, `true`}},
	{"TestEmptyNodeIsNotReadyUntilItHasItsCopies", mutation{"node_is_ready_without_its_copies", "node", "updateReadiness",
		`n.explainOwnReplicas(), n.explainOutage(others)`, `"", ""`}},
	{"TestRolledBackCanaryIsTheOnlyNodeThatIsNotReady", mutation{"readiness_ignores_stopped_instance", "node", "explainOutage",
		`!n.isInstanceRunning(name, leaders[name]) &&`, `false && !n.isInstanceRunning(name, leaders[name]) &&`}},
	{"TestDeadVoterKeepsItsVoteUntilItsReplacementVotes", mutation{"dead_voter_is_demoted_at_once", "replication", "mustDemote",
		`case isDeparting &&`, `case l.hasLeft(f.peer.name) || isDeparting &&`}},
}
