package sim

import (
	"cmp"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// takeoverFault is a failure of a leader, with the time within which its instances must have committed again.
type takeoverFault struct {
	cluster.Fault
	maxDuration time.Duration
}

func (f *fleet) listTakeoverFaults() []takeoverFault {
	faults := []takeoverFault{
		{cluster.Fault{Name: "shutdown", Inject: func(instance *cluster.Instance) func() {
			instance.Restart()
			return instance.BeginOutage()
		}}, 250 * time.Millisecond},
		{cluster.Fault{Name: "destroy", Inject: func(instance *cluster.Instance) func() {
			instance.Kill()
			instance.Disk.RestoreSnapshot(disk.Snapshot{})
			return instance.BeginOutage()
		}}, time.Second},
		{cluster.Fault{Name: "partition", Inject: func(instance *cluster.Instance) func() {
			return cutLinks(instance, netfault.AllPeers)
		}}, 2 * time.Second},
		{cluster.Fault{Name: "callers_cut_off", Inject: func(instance *cluster.Instance) func() {
			return cutLinks(instance, f.caller.Name)
		}}, 2 * time.Second},
		{cluster.Fault{Name: "stalled_disk", Inject: func(instance *cluster.Instance) func() {
			normal := instance.Disk.SyncLatency
			instance.Disk.SyncLatency = world.Latency{Typical: 20 * time.Second}
			return func() { instance.Disk.SyncLatency = normal }
		}}, 2 * time.Second},
		{cluster.Fault{Name: "full_disk", Inject: func(instance *cluster.Instance) func() {
			instance.Disk.FreeBytes = disk.NoOverwrites
			return func() { instance.Disk.FreeBytes = disk.Unlimited }
		}}, 2 * time.Second},
	}
	maxDurations := map[string]time.Duration{"kill": time.Second, "pause": 2 * time.Second, "power_loss": 2 * time.Second}
	for _, fault := range cluster.ListFaults(0) {
		if maxDuration := maxDurations[fault.Name]; maxDuration != 0 {
			faults = append(faults, takeoverFault{fault, maxDuration})
		}
	}
	return faults
}

func cutLinks(instance *cluster.Instance, peer string) (repair func()) {
	instance.MessageFaults.SetPartitioned(peer, netfault.Inbound, true)
	instance.MessageFaults.SetPartitioned(peer, netfault.Outbound, true)
	return instance.MessageFaults.Heal
}

// runSingleFaults fails one leader at a time, and bounds the time until a call from another service is done.
func (f *fleet) runSingleFaults() error {
	if err := f.startFleet(); err != nil {
		return err
	}
	monitor := f.startCommitMonitor(f.trucks, func() bool { return false })
	for range 2 {
		if err := f.scheduleFleetLoad(4 * time.Second); err != nil {
			return err
		}
		f.Sleep(time.Second + f.drawOffset(time.Second))
		name, fault := world.DrawElement(f.Random(), f.instanceNames[1:]...), world.DrawElement(f.Random(), f.listTakeoverFaults()...)
		if err := f.WaitUntil(time.Second, f.checkHealthy); err != nil { // A planned move can be under way.
			return fmt.Errorf("without a fault: %w", err)
		}
		leader := f.findActivation(name)
		leader.process.Instance.Tracef("inject %s", fault.Name)
		f.Counters["takeover_"+fault.Name]++
		endFault := func() {}
		if fault.Name != "kill" && fault.Name != "shutdown" {
			endFault = monitor.beginFault(leader.process.Instance)
		}
		repair := fault.Inject(leader.process.Instance)
		if err := f.callInstance(name, fault.maxDuration); err != nil {
			return fmt.Errorf("takeover of %s after %s of %s: %w: %s", name, fault.Name, leader.process.Name(), err, describeReplicas(f.Instances, name))
		}
		f.Sleep(world.DrawLogUniform(f.Random(), 100*time.Millisecond, 15*time.Second))
		leader.process.Instance.Tracef("repair %s", fault.Name)
		repair()
		f.Sleep(5 * time.Second)
		if err := f.waitUntilSettled(f.checkBalanced); err != nil {
			return err
		}
		endFault()
	}
	return monitor.stop()
}

// newPlan returns a short call that goes to instance, or to any if the service has no keys.
func (f *fleet) newPlan(instance string) workload.Plan {
	plan := workload.Plan{Call: workload.Call{Service: "trucks"}, Token: f.Random().Uint64()}
	for index := 0; f.services[0].Keyed && f.appConfig.GetOwner("trucks", plan.RoutingKey) != instance || plan.RoutingKey == ""; index++ {
		plan.RoutingKey = fmt.Sprint(index)
	}
	if !f.services[0].Keyed {
		plan.RoutingKey = ""
	}
	return plan
}

// callInstance returns an error unless a call from the other service to instance is done within timeout.
func (f *fleet) callInstance(instance string, timeout time.Duration) error {
	caller, done := f.findActivation(f.caller.Name), f.Controller().NewSignal()
	var outcome workload.Outcome
	caller.process.Go(func() {
		outcome = caller.app.Perform(caller.ctx, f.newPlan(instance))
		done.Notify()
	})
	if err := base.WaitWithTimeout(f.Controller().Context(), f.Controller(), done, timeout); err != nil || outcome.State == callkernel.StateDone {
		return err
	}
	return fmt.Errorf("a call is not done after %s", timeout)
}

// runCrashingHandler requires that a call whose handler always kills its process fails alone, on few nodes.
func (f *fleet) runCrashingHandler() error {
	f.hasOverlappingFaults = true
	if err := cmp.Or(f.startFleet(), f.scheduleFleetLoad(4*time.Second)); err != nil {
		return err
	}
	return f.checkCrashingHandler()
}

func (f *fleet) checkCrashingHandler() error {
	plan := f.newPlan(world.DrawElement(f.Random(), f.instanceNames[1:]...))
	plan.Method = world.DrawElement(f.Random(), workload.MethodShort, workload.MethodLong)
	plan.Behavior = workload.Behavior{Failure: workload.FailureExit}
	caller := f.findActivation(f.caller.Name)
	var outcome workload.Outcome
	caller.process.Go(func() { outcome = caller.app.Perform(caller.ctx, plan) })
	f.Sleep(6 * time.Second)
	if err := f.waitUntilSettled(func() error {
		if outcome.State != callkernel.StateFailed {
			return fmt.Errorf("the call of the handler that kills its process is %s", outcome.State)
		}
		return nil
	}); err != nil {
		return err
	}
	if len(f.crashedNodes) > maxCrashedNodes {
		return fmt.Errorf("one handler killed the nodes %v", f.crashedNodes)
	}
	return nil
}
