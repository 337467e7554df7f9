package sim

import "github.com/gulmarfreight/callkernel/internal/testing/sim/groups"

// groupsScenario runs the Raft groups without kernels.
var groupsScenario = Scenario{
	Name:             "raft-groups",
	run:              func(s *simulation) error { return groups.Run(s.World, s.Counters) },
	requiredCounters: groups.RequiredCounters,
}
