package main

// deployMutations break runs that outlive a release, a retry limit or an eviction.
var deployMutations = []mutation{
	{"renamed_child_is_called_again", "engine", "callNewChild",
		`r.history.CheckNewEffect(key, r.mayHaveEffect)`, `error(nil)`},
	{"renamed_step_runs_again", "engine", "Do",
		`r.history.CheckNewEffect(key, r.mayHaveEffect)`, `error(nil)`},
	{"replaced_step_runs_again", "replay", "NewHistory",
		`step.Build != build`, `false`},
	{"declared_rename_is_ignored", "replay", "VisitStep",
		`h.listNames(requested.Name)`, `[]string{requested.Name}`},
	{"mismatch_fails_the_run", "protocol", "finishFunction",
		`case base.IsMismatch(err):`, `case base.IsMismatch(err) && !kind.isHandler():`},
	{"step_error_is_not_replayed", "replay", "BeginOperation",
		`h.failureCounts[operation] >= stored.Count`, `stored.Count > 0`},
	{"compensation_has_retry_limit", "protocol", "mayGiveUp",
		`&& !r.IsCompensation`, ``},
	{"cancel_misses_evicted_run", "protocol", "findRun",
		`ch.evicted.Get().Runs == 0`, `true`},
	{"result_misses_evicted_call", "protocol", "findEvictedCall",
		`ch.evicted.Get().Calls == 0`, `true`},
}
