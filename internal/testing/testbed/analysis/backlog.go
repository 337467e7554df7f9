package analysis

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/histogram"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// backlogFigures describes the end of a scenario's first outage.
type backlogFigures struct {
	// Calls were open when the outage ended, and ran on one of its instances.
	Calls int64
	// Drain runs from the end of the outage to the last result of Calls.
	Drain time.Duration
	// SenderProgress runs from there to the first result on the connection that had one last.
	SenderProgress time.Duration
	// Fresh holds the overhead of the calls to these instances that were scheduled from their
	// connection's first result until the host's backlog had drained.
	Fresh histogram.Histogram
}

func (f *backlogFigures) mergeFigures(other *backlogFigures) {
	f.Calls += other.Calls
	f.Drain, f.SenderProgress = max(f.Drain, other.Drain), max(f.SenderProgress, other.SenderProgress)
	f.Fresh.Merge(&other.Fresh)
}

type backlogAnalyzer struct {
	figures   backlogFigures
	isTarget  map[string]bool
	outageEnd time.Duration
	senders   map[[2]string]*sender
}

// sender is a caller's connection to one instance; each reconnects by itself. Its times are since the
// end of the outage.
type sender struct {
	hasBacklog  bool
	firstResult time.Duration
	freshCalls  []freshCall
}

type freshCall struct{ scheduled, overhead time.Duration }

func newBacklogAnalyzer(plan *scenario.Plan) *backlogAnalyzer {
	a := &backlogAnalyzer{isTarget: make(map[string]bool), senders: make(map[[2]string]*sender)}
	if index := slices.IndexFunc(plan.Events, func(event scenario.Event) bool { return event.Kind == scenario.Outage }); index >= 0 {
		a.outageEnd = plan.Events[index].End
		for _, node := range plan.Events[index].Nodes {
			for _, name := range listPossibleInstances(plan, node) {
				a.isTarget[name] = true
			}
		}
	}
	return a
}

func (a *backlogAnalyzer) visitCall(call checker.Call, lifetime span, overhead time.Duration) {
	scheduled, finished := lifetime.start-a.outageEnd, lifetime.end-a.outageEnd
	if !a.isTarget[call.Callee] || finished < 0 {
		return
	}
	pair := [2]string{call.Caller, call.Callee}
	caller := a.senders[pair]
	if caller == nil {
		caller = &sender{firstResult: finished}
		a.senders[pair] = caller
	}
	caller.firstResult = min(caller.firstResult, finished)
	if scheduled >= 0 {
		caller.freshCalls = append(caller.freshCalls, freshCall{scheduled, overhead})
		return
	}
	caller.hasBacklog = true
	a.figures.Calls++
	a.figures.Drain = max(a.figures.Drain, finished)
}

func (a *backlogAnalyzer) finishFigures() backlogFigures {
	backlog := a.figures
	for _, caller := range a.senders {
		if caller.hasBacklog {
			backlog.SenderProgress = max(backlog.SenderProgress, caller.firstResult)
		}
		for _, call := range caller.freshCalls {
			if call.scheduled >= caller.firstResult && call.scheduled <= backlog.Drain {
				backlog.Fresh.Record(call.overhead)
			}
		}
	}
	return backlog
}
