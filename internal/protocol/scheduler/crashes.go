package scheduler

import (
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// The thresholds of CrashDetector.
const (
	// candidateCrashes is the number of unclean exits, of the instance soon after its start or during
	// one run without progress, from which markers are written.
	candidateCrashes = 2
	// StableUptime is how long a process must live for its exit not to count for the instance.
	StableUptime = 10 * time.Second

	// These are values of Execution.AttributedCrashCount.
	delayThreshold     = 2
	isolationThreshold = 3
	stopThreshold      = 6
	// sharedStopThreshold applies instead if other functions had markers at the last crash.
	sharedStopThreshold = 10

	minCrashBackoff = 2 * time.Second
	maxCrashBackoff = time.Hour

	minMarkerWindow    = 100 * time.Millisecond
	maxMarkerWindow    = time.Hour
	crashesPerDoubling = 4
	// quietWindows is the quiet period in marker windows. Candidates start at random in as many more.
	quietWindows = 4
	// shortQuietWindows applies instead for stopEvidencePeriod after a function was stopped. The quiet
	// periods that led to that have already shown that unrelated crashes are rare.
	shortQuietWindows  = 1
	stopEvidencePeriod = 5 * time.Minute
)

// CrashDetector finds the functions that kill the process.
//
// Such a function leaves no evidence but timing, and unrelated crashes are common. So each candidate is tested:
//
//   - A crash marker is committed before it starts, and cleared when it returns, saves a step or outlives
//     its marker window. A crash is attributed to each function whose marker is found afterwards.
//   - Once any candidate has delayThreshold attributed crashes, all known candidates wait through a quiet
//     period after the start. None of them can cause a crash during it, so such a crash clears their counts.
//     The candidates with the highest count then start before the others.
//   - From isolationThreshold on, candidates run singly.
//   - From stopThreshold on, each crash stops the function. Its call fails if it has a retry limit. Otherwise
//     it waits for a backoff that doubles, so that the instance does other work.
//
// The window grows for a run that keeps dying after it, which eventually covers a late crash too.
//
// Invariant: at most one function with isolationThreshold or more attributed crashes has a marker.
type CrashDetector struct {
	// isolated belongs to the latest function that got a marker at isolationThreshold or above.
	isolated undo.Value[*record.Execution]
	// longestWindow is the longest marker window of any task at the last crash.
	longestWindow time.Duration
}

// CrashTask is a copy of what the detector needs of a task.
type CrashTask struct {
	record.Execution

	// HasStarted says that the task is a run whose handler has started, and that is not closed.
	HasStarted bool
	// IsStopped is set by AttributeCrash on a task whose function seems to have caused the crash.
	IsStopped bool
}

// GetMarkerWindow returns how long after the start of an attempt its marker stays.
func GetMarkerWindow(execution *record.Execution) time.Duration {
	return base.ComputeBackoff(minMarkerWindow, maxMarkerWindow, max(execution.CrashCount-candidateCrashes, 0)/crashesPerDoubling)
}

// GetCrashBackoff returns how long a stopped function waits, before jitter.
func GetCrashBackoff(execution *record.Execution) time.Duration {
	return base.ComputeBackoff(minCrashBackoff, maxCrashBackoff, execution.AttributedCrashCount-stopThreshold)
}

func isKnownCandidate(e *record.Execution) bool {
	return e.AttributedCrashCount > 0 || e.CrashCount >= candidateCrashes
}

// AttributeCrash updates meta and tasks, which are all tasks of the instance, after an unclean exit.
func (d *CrashDetector) AttributeCrash(meta *record.Meta, tasks []CrashTask, now base.WallTime) {
	meta.UncleanExits++
	markerCount := 0
	for index := range tasks {
		if tasks[index].HasCrashMarker {
			markerCount++
		}
		d.longestWindow = max(d.longestWindow, GetMarkerWindow(&tasks[index].Execution))
	}
	isUnrelated := meta.InQuietPeriod && markerCount != 1 // A single new candidate explains the crash.
	if isUnrelated {
		meta.FunctionStoppedAt = 0
	}
	for index := range tasks {
		switch t := &tasks[index]; {
		case t.HasCrashMarker:
			t.HasCrashMarker = false
			t.AttributedCrashCount++
			if t.IsStopped = t.AttributedCrashCount >= sharedStopThreshold || markerCount == 1 && t.AttributedCrashCount >= stopThreshold; t.IsStopped {
				meta.FunctionStoppedAt = now
			}
		case t.AttributedCrashCount > 0 && isUnrelated:
			t.AttributedCrashCount, t.CrashCount = 0, max(t.CrashCount-1, candidateCrashes)
		case t.CrashCount < candidateCrashes && t.HasStarted && t.WakeAt <= now:
			t.CrashCount++
		}
	}
}

// StartDelay is the delay of one candidate: Fixed, plus a random half to all of Jittered.
type StartDelay struct{ Fixed, Jittered time.Duration }

// DelayCandidates returns the quiet period after a crash, or 0 if there is none, and the delay of each of
// executions. Those with the most attributed crashes wait least: if another could start among them, its crash
// would waste the quiet period. Functions that already wait for a backoff are left alone.
func DelayCandidates(meta *record.Meta, executions []*record.Execution, now base.WallTime) (quietPeriod time.Duration, delays []StartDelay) {
	windowCount := quietWindows
	if stoppedAt := meta.FunctionStoppedAt; stoppedAt != 0 && time.Duration(now-stoppedAt).Abs() < stopEvidencePeriod {
		windowCount = shortQuietWindows
	}
	getQuietPeriod := func(window time.Duration) time.Duration { return time.Duration(windowCount) * window }
	leaders := findLeadingCandidates(executions, now)
	if meta.InQuietPeriod = leaders.crashCount >= delayThreshold; !meta.InQuietPeriod {
		return 0, nil
	}
	quietPeriod, testDuration := getQuietPeriod(leaders.longestWindow), leaders.longestWindow
	if leaders.crashCount >= isolationThreshold {
		testDuration = 2 * leaders.windowSum // Each window, and the next candidate's polling delay.
	}
	testDuration += quietPeriod // The spread of the random starts.
	delays = make([]StartDelay, len(executions))
	for index, execution := range executions {
		switch {
		case IsInCrashBackoff(execution, now):
		case execution.AttributedCrashCount == leaders.crashCount:
			delays[index] = StartDelay{Jittered: 2 * quietPeriod}
		case execution.AttributedCrashCount >= delayThreshold:
			delays[index] = StartDelay{testDuration, 2 * max(quietPeriod, getQuietPeriod(GetMarkerWindow(execution)))}
		case isKnownCandidate(execution):
			delays[index] = StartDelay{testDuration, 2 * quietPeriod}
		}
	}
	return quietPeriod, delays
}

// IsInCrashBackoff reports whether the function of execution was stopped, and still waits.
func IsInCrashBackoff(execution *record.Execution, now base.WallTime) bool {
	return execution.LastError != nil && execution.LastError.Code == base.CodeProcessCrashed && execution.WakeAt > now
}

// leadingCandidates describes the tasks that have the most attributed crashes.
type leadingCandidates struct {
	crashCount               int
	longestWindow, windowSum time.Duration
}

func findLeadingCandidates(executions []*record.Execution, now base.WallTime) (leaders leadingCandidates) {
	for _, execution := range executions {
		if IsInCrashBackoff(execution, now) {
			continue
		}
		if execution.AttributedCrashCount > leaders.crashCount {
			leaders = leadingCandidates{crashCount: execution.AttributedCrashCount}
		}
		if window := GetMarkerWindow(execution); execution.AttributedCrashCount == leaders.crashCount {
			leaders.longestWindow, leaders.windowSum = max(leaders.longestWindow, window), leaders.windowSum+window
		}
	}
	return leaders
}

// MarkerDecision says what has to happen before a function starts.
type MarkerDecision uint8

// The decisions.
const (
	// StartNow needs no further marker.
	StartNow MarkerDecision = iota
	// CommitMarker needs Execution.HasCrashMarker to be committed first.
	CommitMarker
	// WaitForIsolation has to be asked again after a marker window, since another candidate is being tested.
	WaitForIsolation
)

// DecideMarker is asked before the function of execution starts. uncleanExits is Meta.UncleanExits.
func (d *CrashDetector) DecideMarker(log *undo.Log, execution *record.Execution, uncleanExits int) MarkerDecision {
	if execution.HasCrashMarker || !isKnownCandidate(execution) && uncleanExits < candidateCrashes {
		return StartNow
	}
	if execution.AttributedCrashCount >= isolationThreshold {
		if isolated := d.isolated.Get(); isolated != nil && isolated.HasCrashMarker {
			return WaitForIsolation
		}
		d.isolated.Set(log, execution)
	}
	return CommitMarker
}

// ExpireMarker returns execution after its attempt has outlived the marker window. If a crash follows, the
// window was too short, so it grows.
func (d *CrashDetector) ExpireMarker(execution record.Execution) record.Execution {
	switch {
	case !isKnownCandidate(&execution): // Nothing shows that a crash falls after the window.
	case execution.AttributedCrashCount == 0 && GetMarkerWindow(&execution) < d.longestWindow:
		// The run was queued while the windows of others grew, so its own doubles at once.
		execution.CrashCount += crashesPerDoubling
	default: // Also after an attributed crash, or crashes on both sides of the window's end could alternate for ever.
		execution.CrashCount++
	}
	execution.HasCrashMarker, execution.AttributedCrashCount = false, 0
	return execution
}

// CheckInvariants returns an error if the invariant of CrashDetector does not hold for executions.
func (d *CrashDetector) CheckInvariants(executions []*record.Execution) error {
	for _, execution := range executions {
		if execution.HasCrashMarker && execution.AttributedCrashCount >= isolationThreshold && execution != d.isolated.Get() {
			return fmt.Errorf("a function with %d attributed crashes has a marker, but is not the isolated one", execution.AttributedCrashCount)
		}
	}
	return nil
}
