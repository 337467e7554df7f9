package sim

// locksScenario is operatorScenario for the rules of docs/init.md. Its init is interrupted and repeated, and its procedures give nodes
// stale, missing and foreign locks. Some seeds end with the loss of all disks.
var locksScenario = Scenario{
	Name:              "locks",
	run:               runLocksScenario,
	coverageSeedCount: 300,
	requiredCounters: append(listProcedureCounters(lockProcedures),
		"init_interrupted", "init_node_crashed", "init_node_lost_disk", "init_node_replaced", "init_result_lost", "init_refused_by_peer",
		"lock_late", "lock_missing", "lock_stale", "lock_foreign", "lock_replaced", "empty_node_runs_init",
		"all_disks_lost_restored", "all_disks_lost_replaced", "replaced_disks_returned"),
}

var lockProcedures = []procedure{
	{"missing_locks", nil, (*orchestrator).restartWithoutLocks, true},
	{"empty_node_without_lock", (*orchestrator).hasThreeNodes, (*orchestrator).startEmptyNodeWithWrongLock, false},
	{"foreign_lock", (*orchestrator).hasThreeNodes, (*orchestrator).giveNodeForeignLock, false},
	{"foreign_lock_on_caller", nil, (*orchestrator).giveCallerForeignLock, false},
	{"add_instance", (*orchestrator).canAddInstance, (*orchestrator).addInstance, false},
	{"remove_instance", (*orchestrator).canRemoveInstance, (*orchestrator).removeInstance, false},
	{"staging_in_dns", (*orchestrator).hasDNSName, (*orchestrator).listStagingNodes, false},
	{"detach_all_disks", nil, (*orchestrator).detachAllDisks, false},
}

func runLocksScenario(s *simulation) error {
	s.HasManualInit = true
	o, err := s.runRandomProcedures(lockProcedures)
	if err != nil || s.Random().IntN(3) > 0 {
		return err
	}
	return o.loseAllDisks()
}
