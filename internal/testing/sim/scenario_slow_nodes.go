package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

const (
	// slowLeaderTimeout is the time within which a slow node must lose its instances.
	slowLeaderTimeout = 10 * time.Second
	// slowFaultDuration is the time in which each instance may start on the slow node once more.
	slowFaultDuration = 40 * time.Second
)

// slowNodesScenario slows one node of a service under steady load, which must lose its instances and say why, or all of its nodes
// alike, which must move nothing.
var slowNodesScenario = Scenario{
	Name:              "slow-nodes",
	run:               runSlowNodesScenario,
	coverageSeedCount: 100,
	requiredCounters: []string{
		"slow_leader_disk", "slow_leader_link", "slow_leader_cpu", "slow_leader_pauses", "slow_service_disk", "slow_service_link", "slow_service_cpu",
	},
}

// slowFault makes a node slow without stopping it for good.
type slowFault struct {
	name string
	// problem is part of the NodeStats.Problem that explains it.
	problem string
	inject  func(*machine) (repair func())
}

func newSlowDiskFault(syncTime time.Duration) slowFault {
	return slowFault{"disk", "for a sync", func(m *machine) func() {
		normal := m.Disk.SyncLatency
		m.Disk.SyncLatency = world.Latency{Typical: syncTime}
		return func() { m.Disk.SyncLatency = normal }
	}}
}

func newSlowLinkFault(roundTrip time.Duration) slowFault {
	return slowFault{"link", "a round trip", func(m *machine) func() {
		m.MessageFaults.SetRoundTrip(roundTrip)
		return m.MessageFaults.Heal
	}}
}

func newSlowCPUFault(slowdown int) slowFault {
	return slowFault{"cpu", "CPU", func(m *machine) func() {
		normal := m.CPU
		m.CPU.Slowdown = slowdown
		return func() { m.CPU = normal }
	}}
}

// newPauseFault pauses the node for length, at once and then after each further runTime.
func newPauseFault(length, runTime time.Duration) slowFault {
	return slowFault{"pauses", "keeps pausing", func(m *machine) func() {
		isRepaired, process, controller := false, m.Process, m.Cluster.Controller()
		controller.Go(func() {
			for ; !isRepaired; controller.Sleep(runTime) {
				process.Pause()
				controller.Sleep(length)
				process.Resume()
			}
		})
		return func() { isRepaired = true }
	}}
}

func runSlowNodesScenario(s *simulation) error {
	random := s.Random()
	trucks := callkernel.Service{Name: "trucks", Instances: world.DrawElement(random, 0, 1, 3, 5)}
	trucks.Keyed = trucks.Instances > 0
	f, err := newFleet(s, trucks, world.DrawElement(random, 3, 3, 4, 5))
	if err != nil {
		return err
	}
	if err := f.startFleet(); err != nil {
		return err
	}
	drawDuration := func(low, high time.Duration) time.Duration { return world.DrawLogUniform(random, low, high) }
	// A simulated core delays no timer, so a node whose queue grows without bound would keep sending heartbeats that it never could.
	isUniform, slowdown := random.IntN(3) == 0, world.DrawLogUniform(random, 400, 480)
	if isUniform {
		slowdown /= 2
	}
	fault := world.DrawElement(random,
		newSlowDiskFault(drawDuration(200*time.Millisecond, 500*time.Millisecond)),
		newSlowLinkFault(drawDuration(150*time.Millisecond, 300*time.Millisecond)),
		newSlowCPUFault(slowdown),
		newPauseFault(drawDuration(900*time.Millisecond, 3*time.Second), drawDuration(time.Second, 3*time.Second)))
	f.callAllInstancesFor(5*time.Second + f.drawOffset(time.Second))
	if isUniform && fault.name != "pauses" {
		err = f.checkSlowService(fault)
	} else {
		leader := f.findActivation(world.DrawElement(random, f.instanceNames[1:]...)).process.Instance
		err = f.checkSlowLeader(f.machines[slices.IndexFunc(f.machines, func(m *machine) bool { return m.Instance == leader })], fault)
	}
	if err != nil {
		return err
	}
	return cmp.Or(f.waitUntilSettled(func() error { return cmp.Or(f.checkBalanced(), f.checkIdle()) }), f.checkFinalHistory())
}

// callAllInstancesFor starts five calls a second to each instance of trucks. Instances that outnumber the nodes share that rate.
func (f *fleet) callAllInstancesFor(duration time.Duration) {
	names, caller := f.instanceNames[1:], f.findActivation(f.caller.Name)
	for index, end := 0, f.Elapsed()+duration; f.Elapsed() < end; index++ {
		plan := f.newPlan(names[index%len(names)])
		caller.process.Go(func() { caller.app.Perform(caller.ctx, plan) })
		f.Sleep(200 * time.Millisecond / time.Duration(min(len(names), len(f.machines))))
	}
}

func (f *fleet) checkSlowLeader(slow *machine, fault slowFault) error {
	f.Counters["slow_leader_"+fault.name]++
	slow.Tracef("inject slow %s", fault.name)
	node := slow.Process.Node
	before, instanceCount := node.GetStats().Takeovers, uint64(len(node.ListKernels()))
	defer fault.inject(slow)()
	f.callAllInstancesFor(slowLeaderTimeout)
	for _, name := range f.instanceNames[1:] {
		if running := f.findActivation(name); running == nil || running.process == slow.Process {
			return fmt.Errorf("%s after slow %s of %s, no other node runs %s: %+v", slowLeaderTimeout, fault.name, slow.Name, name, node.GetStats().Health)
		}
	}
	if problem := node.GetStats().Problem; !strings.Contains(problem, fault.problem) {
		return fmt.Errorf("%s reports %q, expected %q", slow.Name, problem, fault.problem)
	}
	f.callAllInstancesFor(slowFaultDuration - slowLeaderTimeout)
	if count := node.GetStats().Takeovers - before; count > instanceCount {
		return fmt.Errorf("%s took %d instances over during its slow %s, expected at most %d", slow.Name, count, fault.name, instanceCount)
	}
	return nil
}

func (f *fleet) checkSlowService(fault slowFault) error {
	f.Counters["slow_service_"+fault.name]++
	before := f.Counters["kernel_started"]
	var repairs []func()
	for _, m := range f.machines {
		m.Tracef("inject slow %s", fault.name)
		repairs = append(repairs, fault.inject(m))
	}
	f.callAllInstancesFor(slowFaultDuration)
	for _, repair := range repairs {
		repair()
	}
	f.callAllInstancesFor(slowLeaderTimeout)
	if count := f.Counters["kernel_started"] - before; count > 0 {
		return fmt.Errorf("the same slow %s on every node caused %d moves", fault.name, count)
	}
	return nil
}
