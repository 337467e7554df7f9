package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
)

// phaseNames are in the order of tracedCall.splitIntoPhases. A wait for the writer is split into the time behind an earlier commit and
// the rest, which is the batch delay, the wait for a core, and the earlier work of the batch.
var phaseNames = [...]string{
	"caller: earlier commit", "caller: delay and core", "caller: commit", "delivery",
	"callee: earlier commit", "callee: delay and core", "callee: commit", "return",
	"final: earlier commit", "final: delay and core", "final: commit", "wake-up of Wait",
}

type phaseDurations [len(phaseNames)]time.Duration

// Phase holds the mean time that two sets of calls spend in one part of their path. Each set's phases add up to its mean latency.
type Phase struct {
	Name string `json:"name"`
	// TypicalMs covers the calls between the 45th and the 55th percentile of the latency, and SlowestMs the slowest 1%.
	TypicalMs float64 `json:"typical_ms"`
	SlowestMs float64 `json:"slowest_ms"`
}

// tracedCall joins the entries of one call.
type tracedCall struct {
	times          [callEventCount]base.WallTime
	caller, callee commitSpans
}

// commitSpans are the commits of one writer, in order.
type commitSpans []commitSpan

// listEndingAfter returns the commits that end after instant.
func (s commitSpans) listEndingAfter(instant base.WallTime) commitSpans {
	index, _ := slices.BinarySearchFunc(s, instant+1, func(span commitSpan, end base.WallTime) int { return cmp.Compare(span.End, end) })
	return s[index:]
}

// getOverlap returns how much of the time from start to end the writer has spent in commits.
func (s commitSpans) getOverlap(start, end base.WallTime) (overlap base.WallTime) {
	for _, span := range s.listEndingAfter(start) {
		if span.Start >= end {
			break
		}
		overlap += min(span.End, end) - max(span.Start, start)
	}
	return overlap
}

func (c *tracedCall) getLatency() base.WallTime {
	return c.times[eventWaitReturned] - c.times[eventScheduled]
}

// splitIntoPhases requires every event, and a commit after the transaction function and after the handler.
func (c *tracedCall) splitIntoPhases() (phases phaseDurations) {
	index, cursor := 0, c.times[eventScheduled]
	addPhase := func(end base.WallTime) {
		phases[index], index, cursor = time.Duration(end-cursor), index+1, end
	}
	addCommit := func(commits commitSpans, start, end base.WallTime) {
		addPhase(cursor + commits.getOverlap(cursor, start))
		addPhase(start)
		addPhase(end)
	}
	addCommit(c.caller, c.times[eventFunctionRan], c.caller.listEndingAfter(c.times[eventFunctionRan])[0].End)
	addPhase(c.times[eventCallArrived])
	addCommit(c.callee, c.times[eventHandlerRan], c.callee.listEndingAfter(c.times[eventHandlerRan])[0].End)
	addPhase(c.times[eventResultArrived])
	final := commitSpan{Start: cursor, End: cursor} // It stays empty if Wait has returned before the final commit.
	for _, span := range c.caller.listEndingAfter(cursor) {
		if span.End > c.times[eventWaitReturned] {
			break
		} else if span.Start >= cursor {
			final = span
		}
	}
	addCommit(c.caller, final.Start, final.End)
	addPhase(c.times[eventWaitReturned])
	return phases
}

// joinTraces returns the calls that have every event, which are those of the measured window that are done, sorted by latency.
func joinTraces(traces []*phaseTrace) (complete []*tracedCall) {
	calls := map[base.CallID]*tracedCall{}
	for _, trace := range traces {
		for _, entry := range trace.Entries {
			call := cmp.Or(calls[entry.CallID], new(tracedCall))
			calls[entry.CallID], call.times[entry.Event] = call, cmp.Or(call.times[entry.Event], entry.Time)
			if entry.Event == eventFunctionRan {
				call.caller = trace.Commits
			}
			if entry.Event == eventHandlerRan {
				call.callee = trace.Commits
			}
		}
	}
	for _, call := range calls {
		if !slices.Contains(call.times[:], 0) {
			complete = append(complete, call)
		}
	}
	slices.SortFunc(complete, func(a, b *tracedCall) int { return cmp.Compare(a.getLatency(), b.getLatency()) })
	return complete
}

func computeMeanMilliseconds(calls []*tracedCall) (means [len(phaseNames)]float64) {
	for _, call := range calls {
		for index, duration := range call.splitIntoPhases() {
			means[index] += float64(duration) / float64(time.Millisecond) / float64(len(calls))
		}
	}
	return means
}

// analyzePhases reads the traces that stopped nodes have left in layout.
func analyzePhases(layout deployment.Layout, nodes []directory.Instance) (phases []Phase, err error) {
	traces := make([]*phaseTrace, len(nodes))
	for index, node := range nodes {
		if traces[index], err = loadPhaseTrace(layout.InstanceFile(node.Name, phaseTraceFile)); err != nil {
			return nil, err
		}
	}
	calls := joinTraces(traces)
	typical := computeMeanMilliseconds(calls[len(calls)*45/100 : (len(calls)*55+99)/100])
	slowest := computeMeanMilliseconds(calls[len(calls)*99/100:])
	for index, name := range phaseNames {
		phases = append(phases, Phase{Name: name, TypicalMs: typical[index], SlowestMs: slowest[index]})
	}
	return phases, nil
}

func writePhases(output io.Writer, phases []Phase) {
	if len(phases) == 0 {
		return
	}
	total := Phase{Name: "total"}
	for _, phase := range phases {
		total.TypicalMs, total.SlowestMs = total.TypicalMs+phase.TypicalMs, total.SlowestMs+phase.SlowestMs
	}
	for _, phase := range append(slices.Clip(phases), total) {
		fmt.Fprintf(output, "phase       %-23s typical %6.2f ms, slowest 1%% %6.2f ms\n", phase.Name, phase.TypicalMs, phase.SlowestMs)
	}
}
