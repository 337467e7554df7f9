package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/record"
)

const testTime = base.WallTime(time.Hour)

func TestFunctionIsStoppedEarlierIfItHadTheOnlyMarker(t *testing.T) {
	for taskCount, expectedCrashCount := range map[int]int{1: stopThreshold, 2: sharedStopThreshold} {
		tasks, crashCount := make([]CrashTask, taskCount), 0
		for ; !tasks[0].IsStopped; crashCount++ {
			for index := range tasks {
				tasks[index].HasCrashMarker = true
			}
			new(CrashDetector).AttributeCrash(&record.Meta{}, tasks, testTime)
		}
		require.Equal(t, expectedCrashCount, crashCount)
	}
}

func TestCrashInQuietPeriodClearsAttributedCrashes(t *testing.T) {
	tasks := []CrashTask{{Execution: record.Execution{AttributedCrashCount: 5}}}
	new(CrashDetector).AttributeCrash(&record.Meta{}, tasks, testTime)
	require.Equal(t, 5, tasks[0].AttributedCrashCount)
	new(CrashDetector).AttributeCrash(&record.Meta{InQuietPeriod: true}, tasks, testTime)
	require.Zero(t, tasks[0].AttributedCrashCount)
}

func TestLeadingCandidateStartsFirstAndBackoffIsKept(t *testing.T) {
	inBackoff := &record.Execution{AttributedCrashCount: 7, LastError: &base.Error{Code: base.CodeProcessCrashed}, WakeAt: testTime + 1}
	var meta record.Meta
	quietPeriod, delays := DelayCandidates(&meta, []*record.Execution{{AttributedCrashCount: 3}, {AttributedCrashCount: 1}, {}, inBackoff}, testTime)
	require.True(t, meta.InQuietPeriod)
	require.GreaterOrEqual(t, delays[0].Jittered/2, quietPeriod)
	require.Greater(t, delays[1].Fixed+delays[1].Jittered/2, delays[0].Jittered+minMarkerWindow)
	require.Equal(t, []StartDelay{{}, {}}, delays[2:])
}

func TestCandidatesRunSinglyAndRollbackRestoresTheIsolatedOne(t *testing.T) {
	var detector CrashDetector
	var log undo.Log
	first, second := &record.Execution{AttributedCrashCount: isolationThreshold}, &record.Execution{AttributedCrashCount: isolationThreshold}
	require.Equal(t, StartNow, detector.DecideMarker(&log, &record.Execution{}, 1))
	require.Equal(t, CommitMarker, detector.DecideMarker(&log, first, 0))
	log.Commit()
	require.Equal(t, CommitMarker, detector.DecideMarker(&log, second, 0))
	log.Rollback()

	first.HasCrashMarker = true
	require.Equal(t, WaitForIsolation, detector.DecideMarker(&log, second, 0))
	require.NoError(t, detector.CheckInvariants([]*record.Execution{first, second}))
	second.HasCrashMarker = true
	require.Error(t, detector.CheckInvariants([]*record.Execution{first, second}))
}

func TestMarkerWindowGrowsWhileAttemptsOutliveIt(t *testing.T) {
	execution := record.Execution{CrashCount: candidateCrashes}
	for range crashesPerDoubling {
		require.Equal(t, minMarkerWindow, GetMarkerWindow(&execution))
		execution = new(CrashDetector).ExpireMarker(execution)
	}
	require.Equal(t, 2*minMarkerWindow, GetMarkerWindow(&execution))
}
