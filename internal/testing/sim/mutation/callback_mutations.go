package main

// callbackMutations break callbacks.
var callbackMutations = []mutation{
	{"timeout_leaves_callback_open", "protocol", "closeAwaitedCallbacks", `m.saveCallback(r, saved)`, ``},
	{"other_payload_counts_as_repeated", "protocol", "CompleteCallback", `saved.Digest != digest`, `false`},
	{"ended_run_forgets_completion", "protocol", "closeCallbacks", `callback.HasCompletion()`, `false`},
}
