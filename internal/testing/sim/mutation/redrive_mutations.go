package main

// redriveMutations break re-drives, the records that they need, and the search index.
var redriveMutations = []mutation{
	{"call_is_redriven_twice", "protocol", "linkNewCall", `failed.RedrivenAs = c.ID`, ``},
	{"redrive_starts_afresh", "protocol", "DraftRedrive", `m.continueFailedCall(c, &failed)`, ``},
	{"failed_child_starts_afresh", "protocol", "continueFailedChild", `m.continueFailedCall(c, &failed.CallRecord)`, ``},
	{"cancelled_child_drops_steps", "protocol", "stopRun", `cancel.IsResumable || cancel.IsDeadline`, `cancel.IsDeadline`},
	{"compensated_child_is_replayed", "protocol/workflow", "isReplayed", `return !child.IsCompensated`, `return true`},
	{"redrive_overtakes_compensation", "protocol/workflow", "readSettledChild", `checkCompensations(calls, id)`, `nil`},
	{"redrive_overtakes_abort_hook", "protocol/workflow", "readSettledSteps", `failed.IsAbortPending`, `false`},
	{"redrive_repeats_step_before_effect", "protocol/workflow", "checkPrefix", `case undone != nil:`, `case undone != nil && isRepeated:`},
	{"redrive_keeps_voided_key", "protocol", "applyStepReuse", `r.Redrive.ExternalKey = r.CallID`, ``},
	{"redrive_changes_standing_key", "protocol", "applyStepReuse", `if plan.Failed.IsAborted {`, `if true {`},
	{"restart_drops_search_entries", "store", "Open", `s.loadSearchEntries()`, ``},
}
