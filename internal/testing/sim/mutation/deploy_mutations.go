package main

// deployMutations break runs that outlive a release, a retry limit or an eviction.
var deployMutations = []mutation{
	{"renamed_child_is_called_again", "replay", "CheckNewChild",
		`return h.isEffectAhead(saved) ||`, `return false &&`},
	{"renamed_step_runs_again", "replay", "CheckNewValue",
		`return h.isEffectAhead(saved) ||`, `return false &&`},
	{"replaced_step_runs_again", "replay", "isAhead",
		`saved.SavedAt >= h.replayedThrough`, `false`},
	{"declared_rename_is_ignored", "replay", "VisitStep",
		`h.listNames(requested.Name)`, `[]string{requested.Name}`},
	{"mismatch_fails_the_run", "protocol", "finishFunction",
		`case base.IsMismatch(err):`, `case base.IsMismatch(err) && !kind.isHandler():`},
	{"step_error_is_not_replayed", "replay", "BeginOperation",
		`h.returnedCounts[operation] >= stored.Count`, `true`},
	{"compensation_has_retry_limit", "protocol", "hasRetryLimit",
		`&& !r.IsCompensation`, ``},
	{"cancel_misses_evicted_run", "protocol", "findRun",
		`ch.evicted.Get().Runs == 0`, `true`},
	{"result_misses_evicted_call", "protocol", "findEvictedCall",
		`ch.evicted.Get().Calls == 0`, `true`},
}
