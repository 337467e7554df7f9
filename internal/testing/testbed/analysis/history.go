package analysis

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/supervisor"
)

// Standby is the check of one replica's rows, which counts if no host holds a better one and none ran the instance at the end.
type Standby struct {
	Instance string
	Progress instance.Progress
	Check    checker.Summary
	Calls    callFigures
}

// history collects the events of one check.
type history struct {
	*checker.Checker

	manifest *instance.Manifest
	options  checker.Options
	hosts    checker.Hosts
	services map[string]scenario.Service
	// stored counts the call rows of instances that another host can have observed.
	stored checker.EpochTotals
}

func newHistory(manifest *instance.Manifest, ledger *supervisor.Ledger, calls *callAnalyzer) *history {
	h := &history{
		Checker: checker.New(manifest.HistoryDirectory), manifest: manifest, services: make(map[string]scenario.Service), stored: make(checker.EpochTotals),
		hosts: checker.Hosts{
			Index: manifest.HostIndex, Planned: make(map[string]int), Local: make(map[string]bool), PartlyObserved: manifest.FindPartlyObservedInstances(),
		},
	}
	for _, planned := range manifest.Instances {
		h.services[planned.Name], h.hosts.Planned[planned.Name] = manifest.GetService(planned.Service), planned.HostIndex
	}
	h.options = checker.Options{
		Losses: ledger.Losses, VisitCall: calls.visitCall, Pending: checker.NewPendingWork(), SteppedClocks: listSteppedClocks(manifest),
		IsReplicated: func(name string) bool { return h.services[name].IsReplicated() },
	}
	if manifest.HostCount > 1 {
		h.options.Hosts = &h.hosts
	}
	return h
}

func (h *history) readRows(ctx context.Context, holding instance.Holding) error {
	var recorder checker.Recorder = h
	if h.hosts.Local[holding.Instance] = true; h.hosts.PartlyObserved[holding.Instance] {
		recorder = h.stored.CountStoredCalls(h)
	}
	return holding.ReadRows(ctx, recorder, h.options.Pending)
}

// checkHoldings sets the fields of s that describe the instances whose final state is on this host.
func (s *Summary) checkHoldings(ctx context.Context, h *history, holdings []instance.Holding, ledger *supervisor.Ledger) (err error) {
	defer h.Close()
	confirmed, compared := make(checker.EpochTotals), make(checker.EpochTotals)
	for _, holding := range holdings {
		if err := h.manifest.ReadObservations(holding.Instance, checker.RecorderFunc(func(event checker.Event) {
			if h.Record(event); event.ConfirmsCall() && h.hosts.PartlyObserved[holding.Instance] {
				compared.AddCall(event.CallID)
			}
		})); err != nil {
			return err
		}
		if err := h.readRows(ctx, holding); err != nil {
			return err
		}
		if holding.DatabasePath != "" {
			s.CheckedInstances = append(s.CheckedInstances, holding.Instance)
		}
	}
	for name, service := range h.services {
		if !h.hosts.Local[name] && service.HasMovableInstances() {
			if err := h.manifest.ReadObservations(name, confirmed.CountConfirmedCalls(h)); err != nil {
				return err
			}
		}
	}
	for _, witnessed := range ledger.Witnessed {
		confirmed.RaiseTo(witnessed)
	}
	// The check compares this host's own confirmations with the rows one by one, so Merge must not count their loss again.
	h.stored.RaiseTo(compared)
	s.Check, err = h.Check(h.options)
	s.Check.ConfirmedCalls, s.Check.StoredCalls = confirmed, h.stored
	return err
}

func checkStandby(ctx context.Context, h *history, holding instance.Holding) (standby Standby, err error) {
	defer h.Close()
	if err := h.readRows(ctx, holding); err != nil {
		return standby, err
	}
	standby = Standby{Instance: holding.Instance, Progress: holding.Progress}
	standby.Check, err = h.Check(h.options)
	standby.Check.StoredCalls = h.stored
	return standby, err
}

// listSteppedClocks returns the instances that can have run on a node whose clock was stepped.
func listSteppedClocks(manifest *instance.Manifest) (instances []string) {
	for _, event := range manifest.Events {
		if event.Kind != scenario.ClockStep {
			continue
		}
		for _, name := range event.Nodes {
			instances = append(instances, listPossibleInstances(&manifest.Plan, name)...)
		}
	}
	return instances
}

// listPossibleInstances returns the instances that the node called name runs while all nodes are up.
func listPossibleInstances(plan *scenario.Plan, name string) []string {
	if node, isPlanned := plan.GetNode(name); isPlanned && plan.GetService(node.Service).Nodes > 0 {
		return plan.SelectInstances([]string{node.Service})
	}
	return []string{name}
}
