package cluster

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// AtRandomTime is the Point of a fault that no step of a process triggered.
const AtRandomTime Point = "random_time"

// Injector injects faults, and repairs each after a random duration.
type Injector struct {
	cluster *Cluster
	// faults lists each enabled fault as often as its weight.
	faults      []Fault
	maxDuration time.Duration
	active      []*activeFault
	isStopped   bool
}

type activeFault struct {
	name     string
	instance *Instance
	repair   func()
}

// NewInjector gives each of faults a random weight, which is often zero: some bugs need many faults of
// one kind, and others need a kind to be absent.
func NewInjector(cluster *Cluster, faults []Fault, maxDuration time.Duration) *Injector {
	random := cluster.Random()
	injector := &Injector{cluster: cluster, faults: []Fault{world.DrawElement(random, faults...)}, maxDuration: maxDuration}
	for _, fault := range faults {
		for range world.DrawElement(random, 0, 0, 1, 1, 4) {
			injector.faults = append(injector.faults, fault)
		}
	}
	return injector
}

// InjectRandomFault injects one of the enabled faults, unless that is already active on instance.
func (i *Injector) InjectRandomFault(instance *Instance, point Point) {
	fault := world.DrawElement(i.cluster.Random(), i.faults...)
	if i.isStopped || slices.ContainsFunc(i.active, func(other *activeFault) bool { return other.instance == instance && other.name == fault.Name }) {
		return
	}
	instance.Tracef("inject %s at %s", fault.Name, point)
	i.cluster.Counters["fault_"+fault.Name]++
	i.cluster.Counters["fault_at_"+string(point)]++
	instance.noteFaultUntil(i.cluster.Elapsed())
	injected := &activeFault{name: fault.Name, instance: instance, repair: fault.Inject(instance)}
	if injected.repair == nil {
		return
	}
	i.active = append(i.active, injected)
	instance.activeFaultCount++
	i.cluster.Controller().AfterFunc(world.DrawLogUniform(i.cluster.Random(), i.maxDuration/256, i.maxDuration), func() {
		if !i.isStopped {
			i.repairMatching(func(other *activeFault) bool { return other == injected })
		}
	})
}

// Stop ends the injection of random faults. Active faults then last until RepairInstance.
func (i *Injector) Stop() { i.isStopped = true }

// RepairInstance ends the active faults of instance.
func (i *Injector) RepairInstance(instance *Instance) {
	i.repairMatching(func(fault *activeFault) bool { return fault.instance == instance })
}

func (i *Injector) repairMatching(matches func(*activeFault) bool) {
	for _, fault := range i.active {
		if matches(fault) {
			fault.instance.Tracef("repair %s", fault.name)
			fault.instance.activeFaultCount--
			fault.instance.noteFaultUntil(i.cluster.Elapsed())
			fault.repair()
		}
	}
	i.active = slices.DeleteFunc(i.active, matches)
}
