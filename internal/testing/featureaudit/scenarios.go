package main

import "time"

type scenario struct {
	name   string
	layout layout
	run    func(*driver)
	// promises must be exercised, and the corruptions of each must be detected. Every other promise is checked too.
	promises []promiseName
	// needsIdleCPU is set if the verdicts depend on latencies.
	needsIdleCPU bool
}

func newScenario(name string, callee layout, run func(*driver), promises ...promiseName) scenario {
	return scenario{name: name, layout: callee, run: run, promises: promises}
}

// The longest scenarios are first, since several run at once.
var scenarios = []scenario{
	newScenario("purge", layout{3, 4, 3}, runPurgeScenario, promisePurge),
	newScenario("total-loss", layout{3, 6, 3}, runTotalLossScenario, promiseRestoreReport, promiseRestoreTime),
	newScenario("new-histories", layout{3, 4, 3}, runNewHistoryScenario, promiseRestoreReport, promiseRestoreTime),
	newScenario("postgresql", layout{3, 4, 3}, runPostgreSQLScenario, promiseEffects, promiseResultHook, promisePruning, promiseRolledBackServer),
	newScenario("slow-rate", layout{3, 6, 3}, runSlowRateScenario, promiseRateLimit, promiseTurns),
	newScenario("archive-directory", layout{4, 6, 3}, newArchiveScenario(createDirectoryArchive, 0), archivePromises...),
	newScenario("archive-s3", layout{4, 6, 3}, newArchiveScenario(createBucketArchive, 0), archivePromises...),
	newScenario("pruned-directory", layout{3, 4, 3}, newArchiveScenario(createDirectoryArchive, 30*time.Second), archivePromises...),
	newScenario("pruned-s3", layout{3, 4, 3}, newArchiveScenario(createBucketArchive, 30*time.Second), archivePromises...),
	newScenario("archive-gap", layout{3, 4, 3}, runGapScenario, promiseRestoreTime, promiseArchiveErrors),
	newScenario("new-replicas", layout{3, 4, 3}, runNewReplicaScenario, promiseRestoreTime),
	newScenario("frozen-writer", layout{3, 6, 3}, runFrozenWriterScenario, promiseRestoreTime),
	newScenario("rate-faults", layout{3, 16, 3}, runRateFaultScenario, promiseRateLimit),
	newScenario("repair", layout{3, 6, 3}, runRepairScenario, promiseRepair, promiseCompleteReads),
	newScenario("every-instance", layout{4, 16, 3}, runEveryInstanceScenario, promiseBroadcast, promiseCompleteReads, promiseSchedules),
	newScenario("workflows", layout{3, 6, 3}, runWorkflowScenario, promiseTerminate, promiseResultHook, promiseChildren, promiseCallbacks),
	newScenario("pause", layout{3, 6, 3}, runPauseScenario, promisePause, promiseRateLimit),
	newScenario("pause-listed", layout{3, 0, 3}, runPauseScenario, promisePause, promiseRateLimit),
	newScenario("pause-retire", layout{3, 0, 1}, runRetireScenario, promisePause),
	newScenario("old-formats", layout{3, 4, 3}, runOldFormatsScenario, promiseOldFormats, promiseRateLimit, promiseRestoreTime),
	newScenario("tenants", layout{3, 16, 3}, runTenantScenario, promiseRateLimit, promiseTurns),
	newScenario("forced-tail", layout{3, 12, 3}, runForcedTailScenario, promiseRestoreReport),
	{
		name: "backlog", layout: layout{3, 16, 3}, run: newBacklogScenario(hotAccount), needsIdleCPU: true,
		promises: []promiseName{promiseRateLimit, promiseRateUse, promiseStartTime, promiseStartTimeUnderKills},
	},
	{
		name: "backlog-spread", layout: layout{3, 16, 3}, run: newBacklogScenario(""), needsIdleCPU: true,
		promises: []promiseName{promiseRateLimit, promiseStartTime, promiseStartTimeUnderKills},
	},
}

var archivePromises = []promiseName{promiseEffects, promiseRestoreTime, promiseCompleteReads, promiseArchiveErrors}

// waitForOpenCalls returns once no call is open, and the hooks have had time to commit.
func (d *driver) waitForOpenCalls() {
	for range 2 {
		d.waitUntil("no call is open", func() bool { return len(d.listCallIDs("--older-than", "500ms")) == 0 })
		time.Sleep(time.Second)
	}
}

func (d *driver) recordEffects() {
	for _, service := range []string{callerService, calleeService} {
		appendRecord(d, &d.record.Effects, queryService[effect](d, service, selectEffectsWithoutInstance)...)
	}
}
