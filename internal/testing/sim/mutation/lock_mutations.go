package main

var lockMutations = []mutation{
	// Nothing runs unless the ids of disk and lock are equal.
	{"instance_runs_without_lock", "node", "checkDiskID",
		`case lock == nil && n.options.isRecovery:`, `case lock == nil:`},
	{"foreign_lock_is_ignored", "node", "checkDiskID",
		`case n.locks.foreignID != 0:`, `case false:`},
	{"instance_runs_before_its_lock", "node", "checkLock",
		`lock != nil && !lock.HasInstance(instance)`, `false && lock != nil && !lock.HasInstance(instance)`},
	{"disk_of_other_id_is_discarded", "node", "mustDiscardRecord",
		`if !n.holdsData() {`, `if true {`},
	{"any_peer_id_is_accepted", "mux", "checkDeployment",
		`expected = m.findLockedID(service)`, `expected = 0`},
	// A missing or wrong file changes nothing on a node that has accepted a lock.
	{"accepted_locks_are_not_loaded", "node", "loadLocks",
		`n.locks.stored = stored`, `stored.Services = nil`},
	{"foreign_lock_replaces_accepted", "node", "mergeLock",
		`case !isInUse:`, `case !isInUse || !isOwn:`},
	// init never creates what has existed.
	{"init_ignores_ids_of_peers", "node", "checkStoredIDs",
		`id != n.getDiskID() &&`, `false && id != n.getDiskID() &&`},
	{"init_trusts_stale_lock", "node", "checkInstancesAreNew",
		`case !n.members.hasReportsOfAllNodes():`, `case true:
			return true, nil
		case !n.members.hasReportsOfAllNodes():`},
}
