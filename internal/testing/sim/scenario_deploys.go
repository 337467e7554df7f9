package sim

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// deploysScenario is the default scenario with changed handlers, which are deployed and rolled back under open
// runs. Its handlers also continue past failed steps, and its hooks make compensations that outlast the retry limit.
var deploysScenario = Scenario{
	Name:              "deploys",
	run:               func(s *simulation) error { return s.runUnderFaults(s.drawDeployMix, scheduleChangedReleases) },
	coverageSeedCount: 500,
	requiredCounters:  []string{"operation_deploy", "run_suspended", "run_evicted", "call_rebound", "compensation_queued"},
}

func (s *simulation) drawDeployMix() workload.Mix {
	mix := s.drawMix()
	mix.Long, mix.Steps, mix.Children, mix.Sleep, mix.SleepMS.Median = 0.75, 0.7, 0.6, 0.6, 500
	return mix
}

// scheduleChangedReleases makes each instance alternate between the first release and one changed release, and
// then run one that fits the runs of both.
func scheduleChangedReleases(s *simulation, duration time.Duration) func() error {
	s.appConfig.ContinuesPastErrors, s.appConfig.Compensates = true, true
	changed := workload.ReleaseFirst + 1 + workload.Release(s.Random().IntN(int(workload.ReleaseDeclaredRenames-1)))
	for _, deployed := range s.nodes {
		offsets := make([]time.Duration, world.DrawElement(s.Random(), 2, 3, 5))
		for index := range offsets {
			offsets[index] = s.drawOffset(duration)
		}
		slices.Sort(offsets)
		for index, offset := range offsets {
			release := []workload.Release{changed, workload.ReleaseFirst}[index%2]
			if index == len(offsets)-1 {
				release = changed.GetSuccessor()
			}
			s.scheduleAction(offset, func() error {
				deployed.Tracef("deploy release %d", release)
				s.Counters["operation_deploy"]++
				deployed.releases = append(deployed.releases, release)
				deployed.Build++
				deployed.Restart()
				return nil
			})
		}
	}
	return nil
}
