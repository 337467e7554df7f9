package main

import "time"

type promiseName string

const (
	promiseEffects             promiseName = "a done call has one effect, and any other none"
	promiseResultHook          promiseName = "a result hook commits once per outcome"
	promiseRestoreTime         promiseName = "a restore has the committed state of its time"
	promiseCompleteReads       promiseName = "a backup, export or query has each instance and each confirmed commit"
	promiseArchiveErrors       promiseName = "an archive verifies, prunes, and refuses what it lacks"
	promiseRepair              promiseName = "a repair returns the deleted rows, once per instance"
	promiseRestoreReport       promiseName = "the restore of a lost service reports each lost or doubtful call"
	promiseBroadcast           promiseName = "a call to every instance has one effect on each"
	promiseSchedules           promiseName = "each tick fires once per service or instance"
	promisePause               promiseName = "a paused method starts no attempt"
	promiseRateLimit           promiseName = "no period has more requests than the limit"
	promiseRateUse             promiseName = "one instance uses 90% of the limit"
	promiseStartTime           promiseName = "urgent calls and other tenants start within 1 s"
	promiseStartTimeUnderKills promiseName = "urgent calls and other tenants start within 1 s under kills"
	promiseTurns               promiseName = "urgent calls and other tenants wait for about one call of a backlog"
	promiseTerminate           promiseName = "either the handler or the termination commits"
	promiseChildren            promiseName = "each child stands once, or is compensated"
	promiseCallbacks           promiseName = "a webhook completes one wait once"
	promisePruning             promiseName = "the tables in PostgreSQL are pruned"
	promiseRolledBackServer    promiseName = "a PostgreSQL that is rolled back sends no call again"
	promisePurge               promiseName = "a purge erases each copy, and keeps the key"
	promiseOldFormats          promiseName = "the old formats refuse what they cannot store"
)

// promise is checked by the record's expectations with its name, and by check.
type promise struct {
	name  promiseName
	check func(*checker)
	// corruptions each change a record that keeps the promise into one that violates it.
	corruptions []corruption
}

var promises = []promise{
	{promiseEffects, checkEffects, []corruption{repeatDoneEffect, removeDoneEffect, cancelDoneCall}},
	{promiseResultHook, checkResultHooks, []corruption{repeatEffect(kindResult), removeEffect(kindResult)}},
	{promiseRestoreTime, checkRestoreTimes, []corruption{
		shiftSnapshots(2 * time.Second), shiftSnapshots(-time.Second), changeSnapshot(sourceRestore), addGap,
	}},
	{promiseCompleteReads, checkCompleteReads, []corruption{shiftSnapshots(time.Second), removeSnapshotInstance}},
	{promiseArchiveErrors, nil, []corruption{changeAnswer(promiseArchiveErrors)}},
	{promiseRepair, checkRepairs, []corruption{removeBooking, repeatRepair}},
	{promiseRestoreReport, checkRestoreReports, []corruption{removeFindings(findingLostEffect), removeFindings(findingLostCall), removeLabels}},
	{promiseBroadcast, checkBroadcasts, []corruption{repeatEffect(broadcastMethod.String()), removeEffect(broadcastMethod.String())}},
	{promiseSchedules, checkSchedules, []corruption{repeatEffect(kindServiceTick), removeEffect(kindInstanceTick)}},
	{promisePause, checkPauses, []corruption{extendPauses}},
	{promiseRateLimit, checkRateLimit, []corruption{repeatProviderRequests}},
	{promiseRateUse, checkRateUse, []corruption{removeProviderRequests}},
	{promiseStartTime, newStartTimeCheck(loadSteady), []corruption{advanceSubmissions}},
	{promiseStartTimeUnderKills, newStartTimeCheck(loadKills), []corruption{advanceSubmissions}},
	{promiseTurns, checkTurns, []corruption{advanceAcceptances}},
	{promiseTerminate, checkTerminations, []corruption{terminateDoneCalls, repeatEffect(kindAbort)}},
	{promiseChildren, checkChildren, []corruption{repeatEffect(reserveMethod.String()), removeEffect(kindCompensation)}},
	{promiseCallbacks, checkCallbacks, []corruption{acceptLateWebhooks, completeRepeatedWebhooks}},
	{promisePruning, nil, []corruption{changeAnswer(promisePruning)}},
	{promiseRolledBackServer, nil, []corruption{changeAnswer(promiseRolledBackServer)}},
	{promisePurge, nil, []corruption{changeAnswer(promisePurge)}},
	{promiseOldFormats, nil, []corruption{changeAnswer(promiseOldFormats)}},
}
