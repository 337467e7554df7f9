package main

// earlyResultMutations let a read contradict a Wait that has returned before its commit.
var earlyResultMutations = []mutation{
	{"inherited_call_is_shown", "protocol", "IsUnconfirmed", `t.isInherited(call.ID) ||`, ``},
	{"deferred_call_is_shown", "protocol", "IsUnconfirmed", `permit.outcome != nil`, `false`},
	{"view_shows_inherited_call", "protocol", "IsUnconfirmedInSnapshot", `t.isInherited(call.ID) ||`, ``},
	{"view_shows_deferred_call", "protocol", "IsUnconfirmedInSnapshot", `|| deferred.Contains(call.ID)`, ``},
	{"timeout_clears_inherited_mark", "protocol", "handleTimer", `m.markForReconcile(mark.call)`, `m.clearMark(mark.call)`},
	{"signal_reads_unconfirmed_call", "protocol", "draftNewSignal", `m.readConfirmedCall(draft, id)`, `m.ReadCall(draft, id)`},
	{"search_omits_unconfirmed_call", "engine", "mayMatchOutcome", `s.IncludesState(call.State) &&`, `false &&`},
	{"unconfirmed_read_commits", "engine", "runTx", `functionErr = unconfirmed`, `_ = unconfirmed`},
	{"unconfirmed_read_fails_handler", "engine", "runJob", `e.machine.PostponeUnconfirmedJob(job)`,
		`e.machine.FinishJob(job, nil, base.MarkPermanent(err))`},
}

const earlySearchTest = "TestExhaustiveSearch/early.*"

// searchMutations need a replayed message or a race within a transaction, which the exhaustive search reaches at once.
var searchMutations = []scriptedMutation{
	{earlySearchTest, mutation{"earlier_answer_clears_mark", "protocol", "receiveOpenAnswer", `callerEpoch != m.position.Epoch`, `false`}},
	{earlySearchTest, mutation{"deposed_leader_returns_result", "protocol", "DeferOutcome", `status.CallerEpoch != t.epoch ||`, ``}},
	{earlySearchTest, mutation{"cleared_mark_drops_outcome", "protocol", "clearMark", `m.applyOutcome(outcome)`, ``}},
	{earlySearchTest, mutation{"permit_outlasts_clearing", "protocol", "suspendPermit", `permit.session = nil`, ``}},
}
