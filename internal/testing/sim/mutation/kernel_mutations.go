package main

// kernelMutations are too rarely visible in random seeds. Tests of package apitest detect them.
var kernelMutations = []scriptedMutation{
	{"TestDisableCancelOutlastsCancelRestartAndRetryLimit", mutation{"disable_cancel_is_not_saved", "protocol", "DisableCancel",
		`m.editRun(r)`, ``}},
	{"TestFailedSyncStopsKernelAndSendsNothing", mutation{"failed_sync_is_a_rollback", "database", "Commit",
		`base.CodeSyncFailed, "the outcome`, `base.CodeTransactionAborted, "the outcome`}},
}
