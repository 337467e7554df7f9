package analysis

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/instance"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/scenario"
)

// checkHistory sets s.Check and s.CheckedInstances.
func (s *Summary) checkHistory(ctx context.Context, manifest *instance.Manifest, options checker.Options) error {
	holdings, err := manifest.ListHoldings()
	if err != nil {
		return err
	}
	history := checker.New(manifest.HistoryDirectory)
	defer history.Close()
	services := make(map[string]scenario.Service)
	hosts := &checker.Hosts{
		Index: manifest.HostIndex, Planned: make(map[string]int), Local: make(map[string]bool), PartlyObserved: manifest.FindPartlyObservedInstances(),
	}
	for _, planned := range manifest.Instances {
		services[planned.Name], hosts.Planned[planned.Name] = manifest.GetService(planned.Service), planned.HostIndex
	}
	options.Pending, options.SteppedClocks = checker.NewPendingWork(), listSteppedClocks(manifest)
	options.IsReplicated = func(name string) bool { return services[name].IsReplicated() }
	if manifest.HostCount > 1 {
		options.Hosts = hosts
	}

	confirmed, stored := make(checker.EpochTotals), make(checker.EpochTotals)
	for _, holding := range holdings {
		var recorder checker.Recorder = history
		if manifest.HostCount > 1 && services[holding.Instance].HasMovableInstances() {
			recorder = stored.CountStoredCalls(history)
		}
		if err := manifest.ReadHistory(ctx, holding, recorder, options.Pending); err != nil {
			return err
		}
		s.CheckedInstances, hosts.Local[holding.Instance] = append(s.CheckedInstances, holding.Instance), true
	}
	for _, planned := range manifest.Instances {
		if !hosts.Local[planned.Name] && services[planned.Name].HasMovableInstances() {
			if err := manifest.ReadObservations(planned.Name, confirmed.CountConfirmedCalls(history)); err != nil {
				return err
			}
		}
	}
	s.Check, err = history.Check(options)
	s.Check.ConfirmedCalls, s.Check.StoredCalls = confirmed, stored
	return err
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
