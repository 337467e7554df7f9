package main

// controlMutations break pauses and terminations.
var controlMutations = []mutation{
	{"pause_spares_run_past_disable_cancel", "protocol", "isPaused", `!r.isExecuting()`, `!r.isExecuting() && !r.CancelDisabled`},
	{"release_of_holds_ends_pause", "protocol", "ReleaseHolds", `hold.Pause == nil`, `true`},
	{"termination_replaces_final_state", "protocol", "TerminateRun", `r.State.IsFinal()`, `r.State == base.StateFailed`},
	{"termination_skips_abort_hook", "protocol", "TerminateRun", `m.editRun(r)`, `m.editRun(r); r.Attempt = 0`},
}
