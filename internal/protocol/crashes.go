package protocol

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A function that kills the process leaves no evidence but timing, and unrelated crashes are
// common. So a suspect is tested:
//
//   - A marker is committed before it starts, and cleared when it returns, saves a step or outlives
//     its marker window. A marker that is found after an unclean exit is a strike.
//   - From delayStrikes on, the suspect first waits a random time that is longer than the window
//     and doubles with each strike. A crash during that wait cannot be its fault, and clears them.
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

	minMarkerWindow    = 100 * time.Millisecond
	maxMarkerWindow    = time.Hour
	crashesPerDoubling = 4
)

type crashDetector struct {
	// stableTimer resets Meta.UncleanExits.
	stableTimer timer
	// isolated is the latest task that was marked with isolationStrikes or more.
	isolated *task
}

func getMarkerWindow(execution *Execution) time.Duration {
	return computeBackoff(minMarkerWindow, maxMarkerWindow, max(execution.Crashes-suspectCrashes, 0)/crashesPerDoubling)
}

// accountForLastExit updates the evidence when the machine starts.
func (m *Machine) accountForLastExit() {
	meta := m.editMeta()
	wasUnclean := meta.Running
	meta.Running = true
	tasks := m.listTasks()
	highestStrike := 0
	for _, t := range tasks {
		if execution := t.getExecution(); execution.Marked {
			highestStrike = max(highestStrike, execution.Strikes+1)
		}
	}
	for _, t := range tasks {
		if execution := t.getExecution(); wasUnclean {
			m.accountForCrash(t, highestStrike)
		} else if execution.Marked || execution.Suspended {
			execution = m.editExecution(t)
			execution.Marked, execution.Suspended = false, false
		}
	}
	if wasUnclean {
		meta.UncleanExits++
		m.armTimer(&m.scheduler.crashes.stableTimer, stableUptime, timerFunc(func(m *Machine) { m.editMeta().UncleanExits = 0 }))
	}
}

// accountForCrash updates the evidence against t. highestStrike is the highest that the crash gives
// any suspect, or 0. Fatal functions must not clear each other, or stopping n of them takes 2^n
// crashes: a repeat suspect leaves the strikes of a waiting one alone, and a new one leaves it waiting.
func (m *Machine) accountForCrash(t *task, highestStrike int) {
	switch execution := t.getExecution(); {
	case execution.Marked:
		m.addStrike(t)
	case execution.Strikes >= delayStrikes && highestStrike > 1:
		m.delaySuspect(m.adjustExecution(t))
	case execution.Strikes >= delayStrikes && highestStrike == 1:
		m.editExecution(t).Strikes = delayStrikes
		m.delaySuspect(execution)
	case execution.Strikes >= delayStrikes:
		execution = m.editExecution(t)
		*execution = Execution{Failures: execution.Failures, LastError: execution.LastError, Crashes: max(execution.Crashes-1, 0)}
	case t.run != nil && t.run.Attempt > 0 && !t.run.IsClosed() && execution.WakeAt <= m.now.Wall:
		m.adjustExecution(t).Crashes++
	}
}

func (m *Machine) addStrike(t *task) {
	execution := m.editExecution(t)
	execution.Marked = false
	execution.Strikes++
	if execution.Strikes < maxStrikes {
		m.delaySuspect(execution)
		return
	}
	m.events[eventCrashLoopEnded]++
	cause := convertError(base.Errorf(base.CodeProcessCrashed, "instance %s died %d times in a row as it ran this function", m.self.Name, maxStrikes))
	m.log.logger.Error("stopped a function that kills the process", "method", t.method.name.String(), "call", t.getCallID())
	if t.run != nil && !t.run.State.IsFinal() {
		m.editRun(t.run)
		t.run.Attempt = max(t.run.Attempt, 1)
		m.finishRun(t.run, base.StateFailed, nil, cause)
	} else {
		*execution = Execution{Failures: execution.Failures + 1, LastError: cause, Suspended: true}
		m.leaveOrderingAfterHook(t)
	}
}

func (m *Machine) delaySuspect(execution *Execution) {
	if window := getMarkerWindow(execution); execution.Strikes >= delayStrikes {
		m.delayExecution(execution, window+time.Duration(m.random.Int64N(int64(window<<execution.Strikes))))
	}
}

// admitSuspect reports whether the function of t may start in this transaction.
func (m *Machine) admitSuspect(t *task, kind FunctionKind) bool {
	execution, detector := t.getExecution(), &m.scheduler.crashes
	if execution.Marked || execution.Strikes == 0 && max(execution.Crashes, m.meta.UncleanExits) < suspectCrashes {
		return true
	}
	if execution.Strikes >= isolationStrikes {
		if detector.isolated != nil && detector.isolated.getExecution().Marked {
			m.delayExecution(m.adjustExecution(t), m.addJitter(getMarkerWindow(execution)))
			return false
		}
		detector.isolated = t
	}
	m.events[eventSuspectMarked]++
	m.editExecution(t).Marked = true
	// An attempt starts after this commit anyway. Any other function waits for the next transaction.
	return kind == LongHandler || kind == AbortHook
}

// clearSuspicion records that the current attempt of r has made progress.
func (m *Machine) clearSuspicion(r *run) {
	if execution := &r.Execution; execution.Marked || execution.Crashes > 0 {
		m.editRun(r)
		execution.Marked, execution.Strikes, execution.Crashes = false, 0, 0
	}
}
