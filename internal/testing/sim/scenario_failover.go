package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

const (
	// settleTimeout is the virtual time in which a fleet without faults must be healthy and idle. It covers a pin and a backoff.
	settleTimeout = 5 * time.Minute
	// maxCrashedNodes is the number of nodes that one handler may kill.
	maxCrashedNodes = 3
)

// failoverScenario runs OpenNode. A seed has overlapping faults, single faults with a bound on each takeover, or a
// handler that kills its process.
var failoverScenario = Scenario{
	Name:              "failover",
	run:               runFailoverScenario,
	coverageSeedCount: 1000,
	requiredCounters: []string{
		"fault_kill", "fault_power_loss", "fault_pause", "fault_partition", "fault_full_disk", "fault_failed_sync", "fault_stale_dns",
		"takeover_kill", "takeover_destroy", "takeover_shutdown", "takeover_pause", "takeover_partition", "takeover_callers_cut_off",
		"takeover_stalled_disk", "takeover_full_disk", "operation_scale_out", "operation_scale_in", "operation_deploy",
		"deposed_kernel_read", "resubmitted_at_node", "query_answered", "crash_loop_ended", "monitor_outage_bounded",
	},
}

func runFailoverScenario(s *simulation) error {
	random := s.Random()
	trucks, nodeCount := callkernel.Service{Name: "trucks"}, world.DrawElement(random, 3, 3, 4, 5)
	if form := random.IntN(3); form > 0 {
		trucks.Instances, trucks.Keyed = world.DrawElement(random, 1, 2, 3, 5), random.IntN(4) > 0
		if form == 2 {
			trucks.DNS = "trucks:7000"
		}
	}
	run := world.DrawElement(random, (*fleet).runOverlappingFaults, (*fleet).runOverlappingFaults, (*fleet).runSingleFaults)
	if random.IntN(16) == 0 {
		run = (*fleet).runCrashingHandler
	}
	s.Tracef(world.TopicFault, "all", "%d nodes of %+v", nodeCount, trucks)
	s.appConfig.Retry = callkernel.RetryPolicy{MaxAttempts: 3, InitialBackoff: 10 * time.Millisecond, MaxBackoff: time.Second}
	f, err := newFleet(s, trucks, nodeCount)
	if err != nil {
		return err
	}
	if err := run(f); err != nil {
		return err
	}
	if err := f.waitUntilSettled(func() error {
		if f.submissions.activeCount > 0 {
			return errors.New("a submission has not returned")
		}
		return cmp.Or(f.checkBalanced(), f.checkIdle())
	}); err != nil {
		return errors.Join(err, f.checkFinalHistory())
	}
	return f.checkFinalHistory()
}

// startFleet starts every node, and waits for the instances. A failure during the first start is a subject of other scenarios.
func (f *fleet) startFleet() error {
	for _, instance := range f.Instances {
		instance.Start()
	}
	return f.waitUntilSettled(f.checkBalanced)
}

func (f *fleet) waitUntilSettled(check func() error) error {
	if err := f.WaitUntil(settleTimeout, func() error {
		if err := f.checkHealthy(); err != nil {
			return err
		}
		return check()
	}); err != nil {
		return fmt.Errorf("liveness: %s without a fault: %w", settleTimeout, err)
	}
	return nil
}

// scheduleFleetLoad adds no handler that kills its process, since that is a fault of its own.
func (f *fleet) scheduleFleetLoad(duration time.Duration) error {
	mix := f.drawMix()
	mix.Exit = 0
	generator, err := workload.NewGenerator(mix, f.services, f.Random().Uint64())
	if err != nil {
		return err
	}
	for range world.DrawLogUniform(f.Random(), 16, 63) {
		f.scheduleAction(f.drawOffset(duration), func() error {
			f.startPlan(generator.NextPlan())
			return nil
		})
	}
	f.scheduleSubmissions(4, duration)
	return nil
}

// runOverlappingFaults keeps every disk, so that no combination of faults needs an operator.
func (f *fleet) runOverlappingFaults() error {
	random := f.Random()
	f.hasOverlappingFaults, f.ChecksInvariants, f.WakeDelay = true, true, f.drawLatency(time.Microsecond, 200*time.Microsecond)
	f.Network.Latency = f.drawLatency(50*time.Microsecond, 20*time.Millisecond)
	if random.IntN(4) == 0 {
		f.messageFaults = netfault.Faults{Loss: 0.02, Duplication: 0.05, Reordering: 0.05, ReorderDelay: 50 * time.Millisecond}
	}
	if err := f.startFleet(); err != nil {
		return err
	}
	// After a deploy, the only nodes that may run an instance can be down.
	monitor := f.startCommitMonitor(f.trucks, func() bool { return f.hasHadOtherFaults() || f.Counters["operation_deploy"] > 0 })
	duration := world.DrawLogUniform(random, 4*time.Second, 30*time.Second)
	if err := f.scheduleFleetLoad(duration); err != nil {
		return err
	}
	faults := slices.DeleteFunc(cluster.ListFaults(0), func(fault cluster.Fault) bool { return fault.Name == "clock_step" })
	injector := cluster.NewInjector(f.Cluster, append(faults, cluster.Fault{Name: "stale_dns", Inject: f.injectStaleDNS}), duration)
	for range world.DrawLogUniform(random, 2, 15) {
		f.scheduleAction(f.drawOffset(duration), func() error {
			injector.InjectRandomFault(world.DrawElement(random, f.Instances...), cluster.AtRandomTime)
			return nil
		})
	}
	pointPeriod := world.DrawLogUniform(random, 128, 2047)
	f.ReachPoint = func(instance *cluster.Instance, point cluster.Point) {
		if random.IntN(pointPeriod) == 0 {
			injector.InjectRandomFault(instance, point)
		}
	}
	checkOperations := f.scheduleFleetOperations(duration)
	f.Sleep(duration + duration/2)
	injector.Stop()
	for _, instance := range f.Instances {
		injector.RepairInstance(instance)
	}
	if err := f.waitUntilSettled(checkOperations); err != nil {
		return err
	}
	return monitor.stop()
}

// injectStaleDNS shows one node a random part of the nodes that have ever existed, or none.
func (f *fleet) injectStaleDNS(instance *cluster.Instance) func() {
	all := append([]*machine{f.caller}, f.machines...)
	victim := all[slices.IndexFunc(all, func(m *machine) bool { return m.Instance == instance })]
	victim.staleAnswer = []string{}
	for _, m := range f.machines {
		if f.Random().IntN(3) > 0 {
			victim.staleAnswer = append(victim.staleAnswer, m.Name)
		}
	}
	return func() { victim.staleAnswer = nil }
}

// scheduleFleetOperations returns a check that ends each scale-in whose node holds no replica any more.
func (f *fleet) scheduleFleetOperations(duration time.Duration) (checkFinished func() error) {
	random := f.Random()
	if random.IntN(3) == 0 {
		f.Counters["operation_deploy"]++
		for _, deployed := range f.machines {
			f.scheduleAction(f.drawOffset(duration), func() error {
				deployed.schemaVersion = 1
				deployed.Restart()
				return nil
			})
		}
	}
	for range world.DrawElement(random, 0, 1, 2, 4) {
		f.scheduleAction(f.drawOffset(duration), func() error {
			if hosts := f.listDNSHosts(); f.trucks.DNS != "" && len(hosts) > 3 && random.IntN(2) == 0 {
				f.Counters["operation_scale_in"]++
				removed := world.DrawElement(random, slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return !m.isInDNS })...)
				removed.Tracef("leaves DNS")
				removed.isInDNS = false
			} else if f.trucks.DNS != "" {
				f.Counters["operation_scale_out"]++
				added := f.addMachine()
				added.schemaVersion = int(f.Counters["operation_deploy"])
				added.Start()
			}
			return nil
		})
	}
	return func() error {
		for _, m := range f.listEnabledMachines() {
			if m.isInDNS {
				continue
			}
			if m.Process == nil || m.Process.Node == nil || len(m.Process.Node.GetStats().Replicas) > 0 {
				return fmt.Errorf("%s has left DNS, but keeps replicas", m.Name)
			}
			m.Stop()
		}
		return nil
	}
}
