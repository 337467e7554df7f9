package analysis

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// activation is an instance.ActivationRecord with offsets from the start of the load.
type activation struct {
	node, previousNode string
	// The span ends with the opening of the next activation on this host.
	span

	previousStart, firstResult time.Duration
	hasMigrated                bool
}

// readActivations returns this host's activations of each movable instance, oldest first.
func readActivations(manifest *instance.Manifest, start time.Time) (map[string][]activation, error) {
	activations := make(map[string][]activation)
	for _, planned := range manifest.Instances {
		records, err := manifest.ReadActivations(planned.Name)
		if err != nil {
			return nil, err
		}
		if len(records) > 0 {
			activations[planned.Name] = convertActivations(records, start)
		}
	}
	return activations, nil
}

func convertActivations(records []instance.ActivationRecord, start time.Time) []activation {
	converted := make([]activation, len(records))
	end, firstResult := never, never
	for index, record := range slices.Backward(records) {
		// An activation that ends without a result leaves the wait to its successor.
		if !record.FirstResultAt.IsZero() {
			firstResult = record.FirstResultAt.Sub(start)
		}
		converted[index] = activation{
			node: record.Node, previousNode: record.PreviousNode, span: span{record.OpenedAt.Sub(start), end},
			previousStart: record.PreviousOpenedAt.Sub(start), firstResult: firstResult, hasMigrated: record.HasMigrated,
		}
		end = converted[index].start
	}
	return converted
}

// Mobility describes how instances changed nodes. docs/testbed.md defines each field.
type Mobility struct {
	Failovers          int     `json:"failovers"`
	FailoverMaxSeconds float64 `json:"failover_max_seconds"`
	// FailoverSlowest names the instance and the fault of FailoverMaxSeconds.
	FailoverSlowest   string  `json:"failover_slowest,omitzero"`
	FailoversMissed   int     `json:"failovers_missed"`
	Moves             int     `json:"moves"`
	Migrations        int     `json:"migrations"`
	BusiestNodeExcess float64 `json:"busiest_node_excess"`
}

func (f *Mobility) mergeFigures(other *Mobility) {
	f.Failovers, f.FailoversMissed = f.Failovers+other.Failovers, f.FailoversMissed+other.FailoversMissed
	f.Moves, f.Migrations = f.Moves+other.Moves, f.Migrations+other.Migrations
	f.BusiestNodeExcess = max(f.BusiestNodeExcess, other.BusiestNodeExcess)
	if other.FailoverMaxSeconds > f.FailoverMaxSeconds {
		f.FailoverMaxSeconds, f.FailoverSlowest = other.FailoverMaxSeconds, other.FailoverSlowest
	}
}

// takeover is an activation whose predecessor's node had a fault.
type takeover struct {
	activation

	fault *scenario.Event
	// firstWait and firstFinish are the earliest of the instance's calls that ended after the activation had begun.
	firstWait, firstFinish time.Duration
}

type failoverAnalyzer struct {
	plan *scenario.Plan
	// isComplete says that one host saw all activations and calls.
	isComplete  bool
	activations map[string][]activation
	takeovers   map[string][]*takeover
	isCallee    map[string]bool
	figures     Mobility
}

func newFailoverAnalyzer(manifest *instance.Manifest, activations map[string][]activation) *failoverAnalyzer {
	a := &failoverAnalyzer{
		plan: &manifest.Plan, isComplete: manifest.HostCount == 1, activations: activations,
		takeovers: make(map[string][]*takeover), isCallee: make(map[string]bool),
	}
	for _, planned := range manifest.Instances {
		for _, current := range activations[planned.Name] {
			a.isCallee[planned.Name] = manifest.IsCallee(planned.Service)
			a.classifyActivation(planned.Name, current)
		}
	}
	return a
}

func (a *failoverAnalyzer) classifyActivation(name string, current activation) {
	if current.hasMigrated {
		a.figures.Migrations++
	}
	if current.start < 0 || current.previousNode == "" {
		return
	}
	for _, event := range a.plan.ListEvents(current.previousNode) {
		if canCauseTakeover(event.Kind) && event.End >= current.previousStart && event.Start <= current.start &&
			(event.IsPermanent() || current.start <= event.End+recoveryAllowance) {
			a.takeovers[name] = append(a.takeovers[name], &takeover{activation: current, fault: event, firstWait: never, firstFinish: never})
			return
		}
	}
	a.figures.Moves++
}

// canCauseTakeover reports whether a fault of kind makes its node fail, as opposed to a planned change.
func canCauseTakeover(kind scenario.Kind) bool {
	sparesNode := kind == scenario.Network || kind == scenario.Replay || kind == scenario.ClockStep
	// An outage leaves no node that could take over.
	return !sparesNode && kind != scenario.Outage && !kind.RestartsInTurn() && !kind.ScalesService()
}

// visitCall takes the span in which call waited for anything but its handler.
func (a *failoverAnalyzer) visitCall(call checker.Call, wait span) {
	visit := func(name string) {
		for _, current := range a.takeovers[name] {
			if wait.end >= current.start {
				current.firstWait, current.firstFinish = min(current.firstWait, wait.start), min(current.firstFinish, wait.end)
			}
		}
	}
	visit(call.Callee)
	if !a.isCallee[call.Caller] {
		visit(call.Caller)
	}
}

func (a *failoverAnalyzer) finishFigures() Mobility {
	for _, name := range slices.Sorted(maps.Keys(a.takeovers)) {
		for _, current := range a.takeovers[name] {
			a.figures.mergeFigures(&Mobility{
				Failovers: 1, FailoverMaxSeconds: a.measureTakeover(current).Round(time.Millisecond).Seconds(),
				FailoverSlowest: name + " after " + string(current.fault.Kind) + " of " + current.previousNode + " at " + current.fault.Start.String(),
			})
		}
	}
	if a.isComplete {
		a.countMissedFailovers()
		a.measureBalance()
	}
	return a.figures
}

// measureTakeover returns the time from the fault until the instance has finished a call again. On several hosts the
// calls that wait are unknown, so the time counts even if there is none.
func (a *failoverAnalyzer) measureTakeover(current *takeover) time.Duration {
	start, end := max(current.fault.Start, current.previousStart), current.start
	if current.firstResult != never {
		end = current.firstResult
	}
	if !a.isComplete {
		return end - start
	}
	if current.firstFinish == never {
		return 0
	}
	return max(end, current.firstFinish) - max(start, current.firstWait)
}

// countMissedFailovers counts the instances that waited on their node for a long pause or partition to end.
func (a *failoverAnalyzer) countMissedFailovers() {
	for _, event := range a.plan.Events {
		isSilent := event.Kind == scenario.Pause || event.Kind == scenario.Partition || event.Kind == scenario.FullDisk ||
			event.Kind == scenario.SlowDisk && event.SyncDelay > recoveryAllowance
		if !isSilent || event.End-event.Start <= recoveryAllowance {
			continue
		}
		for _, activations := range a.activations {
			if slices.ContainsFunc(activations, func(current activation) bool {
				return slices.Contains(event.Nodes, current.node) && current.containsOffset(event.Start) && current.containsOffset(event.End)
			}) {
				a.figures.FailoversMissed++
			}
		}
	}
}

// measureBalance compares the nodes of each service that scales, where they have had the most time to settle: just
// before it turns from adding nodes to removing them or back, and at the end of the load.
func (a *failoverAnalyzer) measureBalance() {
	for _, service := range a.plan.Services {
		steps := slices.DeleteFunc(slices.Clone(a.plan.Events), func(event scenario.Event) bool {
			return !event.Kind.ScalesService() || event.Targets[0] != service.Name
		})
		slices.SortStableFunc(steps, func(a, b scenario.Event) int { return int(a.End - b.End) })
		for index, step := range steps {
			if index+1 == len(steps) {
				a.measureServiceBalance(service, a.plan.Duration)
			} else if next := steps[index+1]; next.Kind != step.Kind {
				a.measureServiceBalance(service, next.End-1)
			}
		}
	}
}

func (a *failoverAnalyzer) measureServiceBalance(service scenario.Service, offset time.Duration) {
	unlisted := a.plan.ListUnlistedNodes(offset)
	nodes := slices.DeleteFunc(a.plan.SelectNodes([]string{service.Name}), func(name string) bool { return slices.Contains(unlisted, name) })
	share := float64(service.Instances) / float64(len(nodes))
	instanceCounts := make(map[string]int)
	for _, name := range a.plan.SelectInstances([]string{service.Name}) {
		for _, current := range a.activations[name] {
			if current.containsOffset(offset) {
				instanceCounts[current.node]++
				a.figures.BusiestNodeExcess = max(a.figures.BusiestNodeExcess, math.Round(100*(float64(instanceCounts[current.node])-share))/100)
			}
		}
	}
}
