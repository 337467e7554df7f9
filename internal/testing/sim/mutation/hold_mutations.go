package main

// holdMutations break the holds of runs.
var holdMutations = []mutation{
	{"hold_spares_current_attempt", "protocol", "HoldRuns", `m.interruptAttempt(r)`, ``},
	{"hold_is_lost_in_restart", "protocol", "loadHolds", `m.holds.list = undo.NewValue(holds)`, ``},
	{"loaded_hold_never_expires", "protocol", "loadHolds", `m.armHoldTimer()`, ``},
}
