package main

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/testing/sim"
)

// Each mutation is a mistake that a real implementation could make. Most fail only after a fault, a race
// or GC.
var mutations = slices.Concat(
	faultMutations, lostDiskMutations, deployMutations, signalMutations, groupMutations, machineMutations, failoverMutations,
	redriveMutations, holdMutations, lostWriteMutations, rolloutMutations, lockMutations, earlyResultMutations, archiveMutations,
	erasureMutations, controlMutations, callbackMutations, rateLimitMutations,
)

// getScenarioName returns the scenario that must detect m.
func (m mutation) getScenarioName() string {
	if slices.Contains(lostDiskMutations, m) {
		return "lost-disks"
	}
	if slices.Contains(deployMutations, m) {
		return "deploys"
	}
	if slices.Contains(signalMutations, m) {
		return "signals"
	}
	if slices.Contains(groupMutations, m) {
		return "raft-groups"
	}
	if slices.Contains(machineMutations, m) {
		return "lost-machines"
	}
	if slices.Contains(failoverMutations, m) {
		return "failover"
	}
	if slices.Contains(redriveMutations, m) {
		return "redrive"
	}
	if slices.Contains(controlMutations, m) {
		return "control"
	}
	if slices.Contains(rateLimitMutations, m) {
		return "rate-limits"
	}
	if slices.Contains(callbackMutations, m) {
		return "callbacks"
	}
	if slices.Contains(erasureMutations, m) {
		return "erasure"
	}
	if slices.Contains(holdMutations, m) {
		return "holds"
	}
	if slices.Contains(lostWriteMutations, m) {
		return "lost-writes"
	}
	if slices.Contains(rolloutMutations, m) {
		return "rollouts"
	}
	if slices.Contains(archiveMutations, m) {
		return "archive"
	}
	if slices.Contains(lockMutations, m) {
		return "locks"
	}
	if slices.Contains(earlyResultMutations, m) {
		return "early-results"
	}
	return sim.DefaultScenario
}

var faultMutations = []mutation{
	// Durability.
	{"send_before_sync", "protocol", "Flush",
		`m.storage.Save(changes)`, `m.storage.Save(changes)
		for _, image := range m.transaction.runs { m.deliverStatus(image.run) }
		for _, s := range m.outputs.unflushed { m.flushSession(s) }`},
	{"send_call_before_sync", "protocol", "Flush",
		`m.storage.Save(changes)`, `m.storage.Save(changes)
		for _, image := range m.transaction.calls { m.deliverCall(image.call) }
		for _, s := range m.outputs.unflushed { m.flushSession(s) }`},
	{"publish_before_sync", "protocol", "Flush",
		`m.storage.Save(changes)`, `m.storage.Save(changes)
		for _, call := range changes.Calls { m.host.PublishCall(call) }`},
	{"commit_without_sync", "replication", "storeBatch",
		`return f.WriteSynced(batch.data, f.offset)`, `_, err := f.WriteAt(batch.data, f.offset); return err`},
	{"ack_before_commit", "protocol", "receiveStatus",
		`m.transaction.acks =`, `m.send(s, &ack); m.flushSession(s); m.transaction.acks =`},
	{"revision_not_saved", "protocol", "copyStatus",
		`m.editCall(c)`, `m.saveCallImage(c); c.Revision++`},

	// Deduplication and GC.
	{"effect_commits_before_dedup", "engine", "runJob",
		`e.machine.FinishJob(job, response, err)`, `if job.Run != nil { _ = e.db.Commit() }; e.machine.FinishJob(job, response, err)`},
	{"dedup_ends_with_gc", "protocol", "receiveCall",
		`s.channel.Received.Contains(message.Sequence)`, `s.channel.runs[message.Sequence] != nil`},
	{"gc_before_result_ack", "protocol", "reconcile",
		`|| r.needsDelivery()`, `|| r.sentCounter < r.Counter`},
	{"gc_skips_long_lived_records", "store", "scheduleExpiry",
		`id < s.state.gcCursor`, `false`},
	{"unreceived_call_is_bound_again", "protocol", "noteMissingCall",
		`m.events[eventCallResent]++`, `m.unbindCall(c, &base.Error{Code: base.CodeDraining})`},

	// Cancels and attempts.
	{"no_cancel_check_at_commit", "protocol", "CheckAttempt",
		`a.run.current == a`, `a.run.current == a || a.run.State == base.StateCancelled && !a.run.HasSteps`},
	{"stale_attempt_commits", "protocol", "CheckAttempt",
		`a.run.current == a`, `a.run.current == a || !a.run.State.IsFinal() && a.cause == nil`},
	{"caller_decides_cancel", "protocol", "requestCancel",
		`c.Phase != record.PhaseBound`, `c.RunCounter == 0`},
	{"cancel_sent_once", "protocol", "sendCancel",
		`d := &c.delivery`, `d := &c.delivery; d.cancelReceived = true`},
	{"disabled_cancel_stops_run", "protocol", "cancelOpenRun",
		`r.CancelDisabled`, `false`},
	{"late_child_not_compensated", "protocol", "reportToParent",
		`child.State == base.StateDone`, `child.State == base.StateDone && !child.IsCancelRequested()`},

	// Shards.
	{"reload_moves_shards", "node", "checkDirectoryUpdate",
		`snapshot.CheckLayout(n.options.Self.Service)`, `nil`},

	// Rollback.
	{"rollback_keeps_sequence_numbers", "protocol", "Rollback",
		`ch.ChannelRecord = before`, `_ = before`},
	{"failed_function_keeps_its_rows", "database", "RunFunction",
		`isSuccessful = err == nil`, `isSuccessful = true`},
}

// lostDiskMutations break G8.
var lostDiskMutations = []mutation{
	{"lost_position_is_ignored", "protocol", "containsPosition",
		`return m.storage.ContainsPosition(position)`, `return true, true`},
	{"open_does_not_wait_for_peers", "protocol/fencing", "Advance",
		`g.haveResponded(g.awaited)`, `true`},
	{"call_in_doubt_is_sent_again", "protocol", "markInDoubt",
		`m.updateTimerEntry(c)`, `m.updateTimerEntry(c); if m.recovery == nil { m.reopenCall(c, true) }`},
}
