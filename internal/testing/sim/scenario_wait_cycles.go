package sim

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// waitCyclesScenario is the default scenario with a drain in every seed, and with deep chains of
// children that share a few ordering keys.
var waitCyclesScenario = Scenario{
	Name:              "wait-cycles",
	run:               func(s *simulation) error { return s.runUnderFaults(s.drawWaitCycleMix, scheduleScaleInWithOutage) },
	coverageSeedCount: 1000,
	requiredCounters:  []string{"operation_scale_in", "drain_dependency_bound", "ordering_cycle_broken"},
}

func (s *simulation) drawWaitCycleMix() workload.Mix {
	mix := s.drawMix()
	mix.Long, mix.Children, mix.OrderedChildren, mix.Keys = 0.8, 0.7, mix.Ordered, min(mix.Keys, 8)
	return mix
}

// scheduleScaleInWithOutage stops the siblings of the leaving instance for the start of its drain, in half of the seeds. Only that
// instance can then run the children that the drain waits for.
func scheduleScaleInWithOutage(s *simulation, duration time.Duration) func() error {
	const pollInterval, outageDuration = 10 * time.Millisecond, 5 * time.Second
	check, end := scheduleScaleIn(s, duration), s.Elapsed()+duration
	var stopSiblings func()
	stopSiblings = func() {
		index := slices.IndexFunc(s.nodes, func(n *node) bool { return n.isLeaving })
		if index < 0 {
			if s.Elapsed() < end {
				s.Controller().AfterFunc(pollInterval, stopSiblings)
			}
			return
		}
		for _, sibling := range s.listNodes(s.nodes[index].Service) {
			if !sibling.isLeaving {
				sibling.Kill()
				s.Controller().AfterFunc(outageDuration, sibling.BeginOutage())
			}
		}
	}
	if s.Random().IntN(2) == 0 {
		stopSiblings()
	}
	return check
}
