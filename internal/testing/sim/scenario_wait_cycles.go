package sim

import "github.com/gulmarfreight/callkernel/internal/testing/workload"

// waitCyclesScenario is the default scenario with a drain in every seed, and with deep chains of
// children that share a few ordering keys.
var waitCyclesScenario = Scenario{
	Name:              "wait-cycles",
	run:               func(s *simulation) error { return s.runUnderFaults(s.drawWaitCycleMix, scheduleScaleIn) },
	coverageSeedCount: 200,
	requiredCounters:  []string{"operation_scale_in", "drain_dependency_bound", "ordering_cycle_broken"},
}

func (s *simulation) drawWaitCycleMix() workload.Mix {
	mix := s.drawMix()
	mix.Long, mix.Children, mix.OrderedChildren, mix.Keys = 0.8, 0.7, mix.Ordered, min(mix.Keys, 8)
	return mix
}
