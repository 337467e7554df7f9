package analysis

import (
	"slices"
	"sort"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/histogram"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/supervisor"
)

const (
	// recoveryAllowance extends each fault by the time in which a restarted instance has to serve again.
	recoveryAllowance = 2 * time.Second
	// touchAllowance is how long after a call should have finished a fault may begin and still touch it. A call that is
	// open for longer was stuck before the fault.
	touchAllowance = time.Second
)

// callFigures describes the calls that a host's instances made.
type callFigures struct {
	// Every call is in one of Untouched, Touched and WarmUp.
	Untouched, Touched, WarmUp histogram.Histogram
	// DuringRebuild also has the calls that were scheduled during a supervisor.Rebuild.
	DuringRebuild histogram.Histogram
	// CancelRaces runs from each first cancel of an open call to the call's final state.
	CancelRaces        histogram.Histogram
	CancelRacesStopped int64
	// FinishedInTime and CancelledInTime leave out the warm-up and the drain.
	FinishedInTime, CancelledInTime int64
	LongestCall                     time.Duration
	Backlog                         backlogFigures
	Goodput                         goodputFigures
	Mobility                        Mobility
	Stalls                          Stalls
}

func (f *callFigures) mergeFigures(other *callFigures) {
	f.Untouched.Merge(&other.Untouched)
	f.Touched.Merge(&other.Touched)
	f.WarmUp.Merge(&other.WarmUp)
	f.Goodput.mergeFigures(&other.Goodput)
	f.Mobility.mergeFigures(&other.Mobility)
	f.Stalls.mergeFigures(other.Stalls)
	f.DuringRebuild.Merge(&other.DuringRebuild)
	f.CancelRaces.Merge(&other.CancelRaces)
	f.CancelRacesStopped += other.CancelRacesStopped
	f.FinishedInTime += other.FinishedInTime
	f.CancelledInTime += other.CancelledInTime
	f.LongestCall = max(f.LongestCall, other.LongestCall)
	f.Backlog.mergeFigures(&other.Backlog)
}

type callAnalyzer struct {
	figures callFigures
	start   base.WallTime
	// measured is the load without its warm-up.
	measured span
	runEnd   time.Duration
	// faults holds, by instance, the spans in which its calls count as touched.
	faults     map[string][]span
	majorities *majorities
	failovers  *failoverAnalyzer
	stalls     stallAnalyzer
	rebuilds   []span
	backlog    *backlogAnalyzer
}

func newCallAnalyzer(manifest *instance.Manifest, ledger *supervisor.Ledger, start time.Time, activations map[string][]activation) *callAnalyzer {
	a := &callAnalyzer{
		start: base.NewWallTime(start), measured: span{manifest.WarmUp, manifest.Duration}, runEnd: ledger.EndedAt.Sub(start),
		faults: make(map[string][]span), backlog: newBacklogAnalyzer(&manifest.Plan), majorities: newMajorities(manifest, ledger, start),
	}
	a.failovers = newFailoverAnalyzer(manifest, activations, a.majorities)
	a.stalls = stallAnalyzer{majorities: a.majorities, measured: a.measured, waits: make(map[string]map[string][]span)}
	a.figures.Goodput = newGoodputFigures(&manifest.Plan, a.majorities)
	for _, rebuild := range ledger.Rebuilds {
		a.rebuilds = append(a.rebuilds, span{rebuild.Start, rebuild.End})
	}
	for _, event := range manifest.Events {
		// Neither a move nor an operation that leaves the process running is a fault.
		if !event.Kind.ScalesService() && event.Kind != scenario.Init && event.Kind != scenario.Backup {
			a.addFault(manifest, &event, activations)
		}
	}
	for _, loss := range ledger.Losses {
		// The fault that lost the disk lasts until the recovery has ended.
		recoveredAt, spans := a.getOffset(loss.To), a.faults[loss.Instance]
		index := sort.Search(len(spans), func(index int) bool { return spans[index].start > recoveredAt }) - 1
		spans[index].end = max(spans[index].end, recoveredAt+recoveryAllowance)
	}
	return a
}

// addFault marks the instances that the targets of event ran. On several hosts, those are known only from the plan.
func (a *callAnalyzer) addFault(manifest *instance.Manifest, event *scenario.Event, activations map[string][]activation) {
	fault := span{event.Start, event.End + recoveryAllowance}
	for _, node := range event.Nodes {
		for _, name := range listPossibleInstances(&manifest.Plan, node) {
			if manifest.HostCount > 1 || activations[name] == nil {
				a.faults[name] = append(a.faults[name], fault)
			}
		}
		for name, list := range activations {
			for _, current := range list {
				if manifest.HostCount == 1 && current.node == node && current.overlapsWith(span{event.Start, event.End}) {
					// The fault ends for an instance that has been taken over.
					a.faults[name] = append(a.faults[name], span{max(event.Start, current.start), min(event.End, current.end) + recoveryAllowance})
				}
			}
		}
	}
}

func (a *callAnalyzer) getOffset(wall base.WallTime) time.Duration {
	return time.Duration(wall - a.start)
}

func (a *callAnalyzer) visitCall(call checker.Call) {
	// A refused or unfinished call counts with all the time that was left.
	lifetime := span{a.getOffset(call.ScheduledAt), a.runEnd}
	if call.State.IsFinal() {
		lifetime.end = a.getOffset(call.FinishedAt)
	}
	overhead := lifetime.end - lifetime.start - call.HandlerDuration
	if call.CancelledAt != 0 {
		cancelLatency := a.visitCancel(call, lifetime)
		if call.State == base.StateCancelled {
			// Until the cancel, the call was in its handler or waiting for it.
			overhead = cancelLatency
		}
	}
	exposure := span{lifetime.start, min(lifetime.end, lifetime.end-overhead+touchAllowance)}
	switch {
	case lifetime.start < a.measured.start:
		a.figures.WarmUp.Record(overhead)
	case call.IsDelayedByPlan || a.hasFault(call.Caller, exposure) || a.hasFault(call.Callee, exposure):
		a.figures.Touched.Record(overhead)
	default:
		a.figures.Untouched.Record(overhead)
	}
	if slices.ContainsFunc(a.rebuilds, func(rebuild span) bool { return rebuild.containsOffset(lifetime.start) }) {
		a.figures.DuringRebuild.Record(overhead)
	}
	if isRefused := call.State == 0; isRefused {
		a.visitRefusal(call.Caller, lifetime.start)
	} else if !call.IsDelayedByPlan {
		wait := span{lifetime.end - max(overhead, 0), lifetime.end}
		a.figures.Goodput.addWait(wait)
		a.visitWaits(call, lifetime, wait)
	}
	if call.State == base.StateDone {
		a.figures.Goodput.countAt(&a.figures.Goodput.Done, lifetime.end)
	}
	if call.State.IsFinal() && a.measured.containsOffset(lifetime.end) {
		a.figures.FinishedInTime++
	}
	a.figures.LongestCall = max(a.figures.LongestCall, lifetime.end-lifetime.start)
	a.backlog.visitCall(call, lifetime, overhead)
}

func (a *callAnalyzer) visitCancel(call checker.Call, lifetime span) (latency time.Duration) {
	offset := a.getOffset(call.CancelledAt)
	if a.measured.containsOffset(offset) {
		a.figures.CancelledInTime++
	}
	if offset <= lifetime.end {
		a.figures.CancelRaces.Record(lifetime.end - offset)
		if call.State == base.StateCancelled {
			a.figures.CancelRacesStopped++
		}
	}
	return lifetime.end - offset
}

func (a *callAnalyzer) hasFault(name string, exposure span) bool {
	return slices.ContainsFunc(a.faults[name], exposure.overlapsWith)
}

func (a *callAnalyzer) finishFigures() callFigures {
	a.figures.Backlog, a.figures.Mobility = a.backlog.finishFigures(), a.failovers.finishFigures()
	a.figures.Stalls = a.stalls.finishFigures()
	return a.figures
}
