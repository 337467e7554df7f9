package main

// callbackMutations break callbacks.
var callbackMutations = []mutation{
	{"timeout_leaves_callback_open", "protocol/workflow", "closeAwaitedCallbacks", `s.saveCallback(saved)`, ``},
	{"other_payload_counts_as_repeated", "protocol/workflow", "CheckCompletion", `!digest.matchesStored(c.Digest)`, `false`},
	{"ended_run_forgets_completion", "protocol/workflow", "CloseCallbacks", `callback.HasCompletion()`, `false`},
}
