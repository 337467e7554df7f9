package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// A function that kills the process leaves no evidence but timing, and unrelated crashes are
// common. So a suspect is tested:
//
//   - A marker is committed before it starts, and cleared when it returns, saves a step or outlives
//     its marker window. A marker that is found after an unclean exit is a strike.
//   - Once any suspect has delayStrikes, all known suspects wait through a quiet period after
//     the start. None of them can cause a crash during it, so that clears their strikes.
//     The suspects with the most strikes then start before the others.
//   - From isolationStrikes on, suspects run singly.
//
// Only a function whose start predicts the crash maxStrikes times in a row is stopped. The window
// grows for a run that keeps dying after it, which eventually covers a late crash too.
const (
	// suspectCrashes is the number of unclean exits, of the instance soon after its start or during
	// one run without progress, from which markers are written.
	suspectCrashes = 2
	// stableUptime is how long a process must live for its exit not to count for the instance.
	stableUptime = 10 * time.Second

	delayStrikes     = 2
	isolationStrikes = 3
	maxStrikes       = 6
	// maxSharedStrikes applies instead if other functions had markers at the last crash.
	maxSharedStrikes = 10

	minMarkerWindow    = 100 * time.Millisecond
	maxMarkerWindow    = time.Hour
	crashesPerDoubling = 4
	// quietWindows is the quiet period in marker windows. Suspects start at random in as many more.
	quietWindows = 4
	// shortQuietWindows applies instead for stopEvidencePeriod after a function was stopped. The quiet
	// periods that led to that have already shown that unrelated crashes are rare.
	shortQuietWindows  = 1
	stopEvidencePeriod = 5 * time.Minute
)

type crashDetector struct {
	// stableTimer resets Meta.UncleanExits, and quietTimer Meta.InQuietPeriod.
	stableTimer, quietTimer timer
	// isolated is the latest task that was marked with isolationStrikes or more.
	isolated *task
	// longestWindow is the longest marker window of any task at the last crash.
	longestWindow time.Duration
}

func getMarkerWindow(execution *record.Execution) time.Duration {
	return computeBackoff(minMarkerWindow, maxMarkerWindow, max(execution.Crashes-suspectCrashes, 0)/crashesPerDoubling)
}

func isKnownSuspect(e *record.Execution) bool { return e.Strikes > 0 || e.Crashes >= suspectCrashes }

// accountForLastExit updates the evidence when the machine starts.
func (m *Machine) accountForLastExit() {
	meta, tasks := m.editMeta(), m.listTasks()
	if meta.Running {
		meta.UncleanExits++
		m.armTimer(&m.scheduler.crashes.stableTimer, stableUptime, timerFunc(func(m *Machine) { m.editMeta().UncleanExits = 0 }))
		m.accountForCrash(tasks)
		m.imposeQuietPeriod(tasks)
		return
	}
	meta.Running, meta.InQuietPeriod = true, false
	for _, t := range tasks {
		if execution := t.getExecution(); execution.Marked || execution.Suspended {
			execution = m.editExecution(t)
			execution.Marked, execution.Suspended = false, false
		}
	}
}

func (m *Machine) accountForCrash(tasks []*task) {
	markedCount := 0
	for _, t := range tasks {
		if t.getExecution().Marked {
			markedCount++
		}
		m.scheduler.crashes.longestWindow = max(m.scheduler.crashes.longestWindow, getMarkerWindow(t.getExecution()))
	}
	isUnrelated := m.meta.InQuietPeriod && markedCount != 1 // A single new suspect explains the crash.
	if isUnrelated {
		m.editMeta().FunctionStoppedAt = 0
	}
	for _, t := range tasks {
		hasStartedRun := t.run != nil && t.run.Attempt > 0 && !t.run.IsClosed()
		switch execution := t.getExecution(); {
		case execution.Marked:
			m.addStrike(t, markedCount == 1)
		case execution.Strikes > 0 && isUnrelated:
			execution = m.editExecution(t)
			execution.Strikes, execution.Crashes = 0, max(execution.Crashes-1, suspectCrashes)
		case execution.Crashes < suspectCrashes && hasStartedRun && execution.WakeAt <= m.now.Wall:
			m.adjustExecution(t).Crashes++
		}
	}
}

// imposeQuietPeriod delays all known suspects, and those with the most strikes least. If another could
// start among them, its crash would waste the quiet period.
func (m *Machine) imposeQuietPeriod(tasks []*task) {
	leaders := findLeadingSuspects(tasks)
	m.editMeta().InQuietPeriod = leaders.strikes >= delayStrikes
	if !m.meta.InQuietPeriod {
		return
	}
	quietPeriod, testDuration := m.getQuietPeriod(leaders.longestWindow), leaders.longestWindow
	if leaders.strikes >= isolationStrikes {
		testDuration = 2 * leaders.windowSum // Each window, and the next suspect's polling delay.
	}
	testDuration += quietPeriod // The spread of the random starts.
	m.armTimer(&m.scheduler.crashes.quietTimer, quietPeriod, timerFunc(func(m *Machine) { m.editMeta().InQuietPeriod = false }))
	for _, t := range tasks {
		switch execution := t.getExecution(); {
		case execution.Strikes == leaders.strikes:
			m.delayExecution(m.adjustExecution(t), m.addJitter(2*quietPeriod))
		case execution.Strikes >= delayStrikes:
			m.delayExecution(m.adjustExecution(t), testDuration+m.addJitter(2*max(quietPeriod, m.getQuietPeriod(getMarkerWindow(execution)))))
		case isKnownSuspect(execution):
			m.delayExecution(m.adjustExecution(t), testDuration+m.addJitter(2*quietPeriod))
		}
	}
}

func (m *Machine) getQuietPeriod(window time.Duration) time.Duration {
	if stoppedAt := m.meta.FunctionStoppedAt; stoppedAt != 0 && time.Duration(m.now.Wall-stoppedAt).Abs() < stopEvidencePeriod {
		return shortQuietWindows * window
	}
	return quietWindows * window
}

// leadingSuspects describes the tasks that have the most strikes.
type leadingSuspects struct {
	strikes                  int
	longestWindow, windowSum time.Duration
}

func findLeadingSuspects(tasks []*task) (leaders leadingSuspects) {
	for _, t := range tasks {
		execution := t.getExecution()
		if execution.Strikes > leaders.strikes {
			leaders = leadingSuspects{strikes: execution.Strikes}
		}
		if window := getMarkerWindow(execution); execution.Strikes == leaders.strikes {
			leaders.longestWindow, leaders.windowSum = max(leaders.longestWindow, window), leaders.windowSum+window
		}
	}
	return leaders
}

func (m *Machine) addStrike(t *task, ranAlone bool) {
	execution := m.editExecution(t)
	execution.Marked = false
	execution.Strikes++
	strikeLimit := maxSharedStrikes
	if ranAlone {
		strikeLimit = maxStrikes
	}
	if execution.Strikes < strikeLimit {
		return
	}
	m.events[eventCrashLoopEnded]++
	m.editMeta().FunctionStoppedAt = m.now.Wall
	cause := convertError(base.Errorf(base.CodeProcessCrashed,
		"instance %s died %d times in a row as it ran this function", m.self.Name, execution.Strikes))
	m.log.logger.Error("stopped a function that kills the process", "method", t.method.name.String(), "call", t.getCallID())
	if t.run != nil && !t.run.State.IsFinal() {
		m.editRun(t.run)
		t.run.Attempt = max(t.run.Attempt, 1)
		m.finishRun(t.run, base.StateFailed, nil, cause)
	} else {
		*execution = record.Execution{Failures: execution.Failures + 1, LastError: cause, Suspended: true}
		m.leaveOrderingAfterHook(t)
	}
}

// admitSuspect reports whether the function of t may start in this transaction.
func (m *Machine) admitSuspect(t *task, kind FunctionKind) bool {
	execution, detector := t.getExecution(), &m.scheduler.crashes
	isSuspect := isKnownSuspect(execution) || m.meta.UncleanExits >= suspectCrashes
	if execution.Marked || !isSuspect {
		return true
	}
	if execution.Strikes >= isolationStrikes {
		if detector.isolated != nil && detector.isolated.getExecution().Marked {
			m.delayExecution(m.adjustExecution(t), m.addJitter(getMarkerWindow(execution)))
			return false
		}
		restoreOnRollback(m, &detector.isolated)
		detector.isolated = t
	}
	m.events[eventSuspectMarked]++
	m.editExecution(t).Marked = true
	// An attempt starts after this commit anyway. Any other function waits for the next transaction.
	return kind.runsAsAttempt()
}

// clearSuspicion records that the current attempt of r has made progress.
func (m *Machine) clearSuspicion(r *run) {
	if execution := &r.Execution; execution.Marked || execution.Crashes > 0 {
		m.editRun(r)
		execution.Marked, execution.Strikes, execution.Crashes = false, 0, 0
	}
}

// expireMarker records that an attempt has outlived its window, which is too short if a crash follows.
func (m *Machine) expireMarker(r *run) {
	if execution := &r.Execution; execution.Marked {
		m.editRun(r)
		switch {
		case !isKnownSuspect(execution): // Nothing shows that a crash falls after the window.
		case execution.Strikes == 0 && getMarkerWindow(execution) < m.scheduler.crashes.longestWindow: // As for a run that was queued.
			execution.Crashes += crashesPerDoubling
		default: // Also after a strike, or crashes on both sides of the window's end could alternate for ever.
			execution.Crashes++
		}
		execution.Marked, execution.Strikes = false, 0
	}
}
