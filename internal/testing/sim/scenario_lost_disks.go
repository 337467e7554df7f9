package sim

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// lostDisksScenario restores, clones, empties and moves databases under load, and follows
// docs/recovery.md. A fence of any other instance, or of a moved database whose peers lost nothing,
// fails the run.
var lostDisksScenario = Scenario{
	Name:              "lost-disks",
	run:               runLostDisksScenario,
	coverageSeedCount: 500,
	needsTrueClocks:   true, // checkLostEffects compares reported periods with the true time. The other faults include clock steps.
	requiredCounters: []string{
		"disk_restored_in_place", "disk_restored_as_copy", "disk_advanced_in_partition", "disk_emptied", "disk_retired", "disk_moved",
		"disk_cloned", "disk_clone_took_over", "disk_copy_had_unbound_calls", "loss_fenced", "loss_undetected", "objection_after_open",
		"recovery_with_unreachable_peers", "recovery_calls_recovered", "recovery_effects_lost", "recovery_calls_lost",
		"recovery_runs_abandoned", "recovery_periods_unaccounted",
		"resolved_done", "resolved_failed", "resolved_cancelled", "resolved_pending",
	},
}

func runLostDisksScenario(s *simulation) error {
	random := s.Random()
	if err := s.drawCluster(); err != nil {
		return err
	}
	if len(s.nodes) == 1 {
		s.addNode("gateway")
	}
	duration := world.DrawLogUniform(random, time.Second, 16*time.Second)
	mix := workload.DrawMix(random)
	if err := s.scheduleLoad(mix, world.DrawLogUniform(random, 8, 63), duration); err != nil {
		return err
	}
	o := &operator{simulation: s, duration: duration, hasOtherFaults: random.IntN(3) > 0}
	var injector *cluster.Injector
	if o.hasOtherFaults {
		injector = s.scheduleFaults(duration)
	}
	if !o.hasOtherFaults || random.IntN(2) == 0 {
		s.limits.VerifyTimeout = longVerifyTimeout
	}
	s.Start()
	if err := o.loseDisks(mix, world.DrawElement(random, 1, 1, 2, 3)); err != nil {
		return err
	}
	s.Sleep(duration)
	if injector != nil {
		healNodes(injector, s.nodes)
	}
	for _, step := range []func() error{o.finishRecoveries, o.resolveCalls, s.checkFinalState} {
		if err := step(); err != nil {
			return err
		}
	}
	s.Counters["calls_within_limit"] += uint64(s.report.WithinLimit)
	s.Counters["duplicates_within_limit"] += uint64(s.report.DuplicatesWithinLimit)
	s.Counters["repeated_children_within_limit"] += uint64(s.report.RepeatedChildrenWithinLimit)
	return nil
}

// loseDisks injects count disk faults in turn. A later one can hit an instance that has not
// recovered yet, or restore the same backup again.
func (o *operator) loseDisks(mix workload.Mix, count int) error {
	random, interval := o.Random(), o.duration/time.Duration(count)
	var source backup
	for range count {
		o.Sleep(o.drawOffset(interval / 2))
		// Further load around the backup leaves calls open in it, and gives the fault commits to lose.
		window := world.DrawLogUniform(random, interval/128, interval/2)
		if err := o.scheduleLoad(mix, 8*len(o.nodes), window*3/2); err != nil {
			return err
		}
		o.Sleep(window / 2)
		if source.target == nil || random.IntN(3) > 0 {
			if err := o.WaitUntil(livenessTimeout, func() (err error) {
				source, err = o.takeBackup(o.drawNode())
				return err
			}); err != nil {
				return err
			}
		}
		o.Sleep(window)
		if err := world.DrawElement(random, diskFaults...)(o, &source); err != nil {
			return err
		}
	}
	return nil
}
