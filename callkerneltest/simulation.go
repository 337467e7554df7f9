package callkerneltest

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

const (
	// waitTimeout is the virtual time after which RunClient and WaitUntilIdle fail the test.
	waitTimeout      = 30 * 24 * time.Hour
	maxFaultDuration = 10 * time.Second
	// maxClockStep is small, because a large step would expire the application's deadlines and keys.
	maxClockStep = time.Second

	// duringOutsideWork is the fault point of SleepContext.
	duringOutsideWork cluster.Point = "outside_work"
	// outsideWorkWeight makes a fault more likely there than at one of the far more numerous commits.
	outsideWorkWeight = 16
)

// Simulation is one seed's instances, network and virtual time.
type Simulation struct {
	t        testing.TB
	options  Options
	cluster  *cluster.Cluster
	injector *cluster.Injector
	// faultPeriod is the mean number of fault points from one fault to the next.
	faultPeriod int
	taskCount   int
	// outsideWorkCount counts the calls of SleepContext in the processes of instances and nodes that have not returned.
	outsideWorkCount int
	isStarted        bool
	services         []*Service
	suspensions      suspensionLog
}

func newSimulation(t testing.TB, options Options, seed uint64, trace func(world.TraceEntry)) *Simulation {
	simulated := cluster.New(world.Options{Seed: seed, Trace: trace})
	simulated.ReplicatesByDefault = true
	simulated.WakeDelay.Tail = 5 * time.Millisecond
	random := simulated.Random()
	if options.Trace {
		simulated.TraceMessages()
	}
	replaysWaits := !options.NoFaults && random.IntN(4) == 0
	simulated.AdjustLimits = func(limits *base.Limits) {
		limits.IgnoresListedShards = !options.RequireRoutingKeys
		if replaysWaits { // Waiting handlers are replayed from their steps, as on an instance under load.
			limits.MaxParkedAttempts = 1
		}
	}
	if !options.NoFaults && seed%4 == 0 { // A transaction function runs again after another one has aborted its batch.
		simulated.RollbackProbability = 0.1
	}
	return &Simulation{
		t:           t,
		options:     options,
		cluster:     simulated,
		injector:    cluster.NewInjector(simulated, cluster.ListFaults(maxClockStep), maxFaultDuration),
		faultPeriod: world.DrawLogUniform(random, 8, 256),
	}
}

// Start starts the instances and nodes, waits until each instance is serving, and then begins to inject faults.
func (s *Simulation) Start() {
	s.t.Helper()
	s.isStarted = true
	entries := s.cluster.ListEntries()
	for index, entry := range entries {
		if slices.ContainsFunc(s.services, func(service *Service) bool { return service.settings.Name == entry.Service }) {
			entries[index].Shards = "" // They belong to the instances, not to the nodes.
		}
	}
	s.cluster.PublishDirectory(entries)
	if err := s.cluster.FillDirectory(new(callkernel.Directory), entries); err != nil && len(entries) > 0 {
		s.t.Fatalf("the instances and services do not form a valid directory: %v", err)
	}
	for _, instance := range s.cluster.Instances {
		instance.Start()
	}
	for _, instance := range s.cluster.Instances {
		if !instance.IsNode() {
			s.waitUntilServing(instance)
		}
	}
	for _, service := range s.services {
		service.waitUntil(service.checkReady)
	}
	if !s.options.NoFaults {
		s.cluster.ReachPoint = s.reachPoint
	}
}

// reachPoint ties faults to activity, not to time, so they hit the steps of a call whether it takes a
// millisecond or a day. Each fault lengthens the period, which guarantees progress.
func (s *Simulation) reachPoint(instance *cluster.Instance, point cluster.Point) {
	weight := 1
	if point == duringOutsideWork {
		weight = outsideWorkWeight
	}
	if s.Random().IntN(s.faultPeriod) < weight {
		s.faultPeriod += s.faultPeriod / 4
		s.injector.InjectRandomFault(instance, point)
	}
}

// Random returns the seed's random number generator.
func (s *Simulation) Random() *rand.Rand { return s.cluster.Random() }

// Now returns the virtual time. Faults step the clocks of instances by up to a second, but not this one.
func (s *Simulation) Now() time.Time { return s.cluster.Controller().Now().Wall.Time() }

// Go runs task concurrently with the scenario, outside every instance. Faults do not affect it.
func (s *Simulation) Go(task func()) {
	s.taskCount++
	s.cluster.Controller().Go(func() {
		defer func() { s.taskCount-- }()
		s.exitIfKilled()
		task()
	})
}

// Sleep is [Simulation.SleepContext] without a context.
func (s *Simulation) Sleep(duration time.Duration) {
	_ = s.SleepContext(s.cluster.CurrentProcess().Context(), duration) // That context ends only with a kill.
}

// SleepContext waits for duration in virtual time, or returns ctx.Err() when ctx ends first. A fake
// outside system calls it before and after its effect, as the latency of request and response.
//
// The calling handler's process can crash meanwhile. SleepContext then does not return: it unwinds
// the handler with a panic. Unlike a real crash, that runs its deferred functions. Another SleepContext
// in one of them panics at once, so a fake that calls it before its effect has none.
func (s *Simulation) SleepContext(ctx context.Context, duration time.Duration) error {
	for _, instance := range s.cluster.Instances {
		if s.cluster.ReachPoint != nil && instance.Process != nil && instance.Process.Process == s.cluster.CurrentProcess() {
			s.cluster.ReachPoint(instance, duringOutsideWork)
		}
	}
	s.exitIfKilled()
	if s.cluster.CurrentProcess() != s.cluster.Controller() {
		s.outsideWorkCount++
		defer func() { s.outsideWorkCount-- }()
	}
	err := s.cluster.SleepContext(ctx, duration)
	s.exitIfKilled()
	return err
}

// WaitUntilIdle waits until every task of [Simulation.Go] has returned and every call, run, timer and
// hook has ended, and so has the outside work of attempts on former leaders.
// It then ends the seeded faults, so that the scenario can check the final state. It
// fails the test with what is left after 30 virtual days, and with the reason if a run or hook stays suspended.
func (s *Simulation) WaitUntilIdle() {
	s.t.Helper()
	s.requireWaitSuccess(s.cluster.WaitUntil(waitTimeout, func() error {
		if s.taskCount > 0 {
			return fmt.Errorf("%d tasks of Simulation.Go have not returned", s.taskCount)
		}
		return nil
	}))
	s.waitForInstances()
	s.cluster.ReachPoint = nil
	for _, instance := range s.cluster.Instances {
		s.injector.RepairInstance(instance)
	}
}

func (s *Simulation) waitUntilServing(instance *cluster.Instance) {
	s.t.Helper()
	s.requireWaitSuccess(s.cluster.WaitUntil(waitTimeout, instance.CheckServing))
}

func (s *Simulation) requireWaitSuccess(err error) {
	s.t.Helper()
	s.exitIfKilled()
	if err != nil {
		s.t.Fatalf("after %s of virtual time: %v", waitTimeout, err)
	}
}

// exitIfKilled keeps the user's code from running after a crash or after the end of the scenario.
func (s *Simulation) exitIfKilled() {
	if !s.cluster.CurrentProcess().IsAlive() {
		world.ExitTask()
	}
}
