package main

// kernelMutations are too rarely visible in random seeds. Tests of package apitest detect them.
var kernelMutations = []scriptedMutation{
	{"TestDisableCancelOutlastsCancelRestartAndRetryLimit", mutation{"disable_cancel_is_not_saved", "protocol", "DisableCancel",
		`m.editRun(r)`, ``}},
	{"TestFailedSyncConfirmsAndSendsNothing", mutation{"failed_sync_is_ignored", "replication", "writeBatch",
		`file.storeBatch(batch, rotationBytes); err != nil`, `file.storeBatch(batch, rotationBytes); false`}},
}

// databaseMutations affect only a database without a log, which no simulated instance commits to.
var databaseMutations = []scriptedMutation{
	{"TestOpenMakesCachedCommitDurable", mutation{"wal_of_page_cache_is_trusted", "database", "start",
		`if err := c.rewriteWAL(); err != nil {`, `if err := error(nil); pageBytes > 0 {`}},
	{"TestBatchOfFunctionsCostsOneSync", mutation{"wal_is_not_synced", "database/pagefile", "commitWithSync",
		`w.layer.syncFile(w.File)`, `error(nil)`}},
}

// logMutations need a rare sequence of faults, which 2,000 random seeds may lack. Tests of package replication detect them.
var logMutations = []scriptedMutation{
	{"TestOpenWritesAndSyncsLastBatchAgain", mutation{"open_trusts_page_cache", "replication", "rewriteLastBatch",
		`f.lastBatch = nil`, `if f.lastBatch = nil; batch != nil { return nil }`}},
}
