package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// simulation is the state of one seed. It starts without instances and with the production limits.
type simulation struct {
	*cluster.Cluster
	seed     uint64
	nodes    []*node
	services []workload.Target
	limits   base.Limits
	// appConfig holds the settings that all instances share.
	appConfig workload.Config
	// history holds the observations of live processes.
	history checker.History
	losses  []checker.Loss
	// clientCommitTimes has, for each instance, when an Update of the workload last returned nil.
	clientCommitTimes map[string]time.Duration
	// lifetimes has the processes that have opened a kernel.
	lifetimes []*processLifetime
	// report is the result of the latest checkHistory.
	report checker.Report
}

func newSimulation(seed uint64, trace func(world.TraceEntry)) *simulation {
	s := &simulation{Cluster: cluster.New(world.Options{Seed: seed, Trace: trace}), seed: seed, limits: base.NewDefaultLimits()}
	s.AdjustLimits = func(limits *base.Limits) { *limits = s.limits }
	s.ChecksShutdowns, s.clientCommitTimes = true, map[string]time.Duration{}
	if trace != nil {
		s.TraceMessages()
	}
	return s
}

// drawCluster selects the limits, the latencies and a topology of one to six instances.
func (s *simulation) drawCluster() (err error) {
	random := s.Random()
	s.limits = drawLimits(random)
	s.Tracef(world.TopicFault, "all", "limits %+v", s.limits)
	s.ChecksInvariants, s.RollbackProbability = true, world.DrawElement(random, 0, 0, 0.02, 0.3)
	s.WakeDelay = s.drawLatency(time.Microsecond, 200*time.Microsecond)
	s.ClockReadCost = world.DrawElement(random, 0, time.Microsecond, 10*time.Microsecond)
	s.Network.Latency = s.drawLatency(50*time.Microsecond, 20*time.Millisecond)
	s.Network.SocketBufferBytes = world.DrawLogUniform(random, 1<<8, 1<<20)
	s.appConfig.ConcurrencyLimit = world.DrawElement(random, 0, 0, 1, 3)
	s.appConfig.AttemptTimeout = world.DrawLogUniform(random, 10*time.Millisecond, time.Second)
	s.appConfig.Retry = callkernel.RetryPolicy{
		MaxAttempts:    world.DrawElement(random, 1, 3, 4),
		InitialBackoff: world.DrawLogUniform(random, time.Millisecond, time.Second),
		MaxBackoff:     2 * time.Second,
	}
	for _, service := range []string{"booking", "payments", "trucks"}[:world.DrawElement(random, 1, 2, 2, 2, 3)] {
		s.addService(workload.Target{Service: service, Weight: float64(1 + random.IntN(4)), Keyed: random.IntN(2) == 0})
		for range world.DrawElement(random, 1, 1, 2) {
			s.addNode(service).Disk.SyncLatency = s.drawLatency(100*time.Microsecond, 20*time.Millisecond)
		}
	}
	s.appConfig.GetOwner, err = workload.NewOwnerLookup(s.ListEntries())
	return err
}

func (s *simulation) drawLatency(low, high time.Duration) world.Latency {
	typical := world.DrawLogUniform(s.Random(), low, high)
	return world.Latency{Typical: typical, Tail: world.DrawElement(s.Random(), 0, 10*typical, 50*time.Millisecond)}
}

// drawOffset returns a uniform offset within duration.
func (s *simulation) drawOffset(duration time.Duration) time.Duration {
	return time.Duration(s.Random().Int64N(int64(duration)))
}

func (s *simulation) drawNode() *node { return world.DrawElement(s.Random(), s.nodes...) }

// addService makes a service callable.
func (s *simulation) addService(target workload.Target) {
	s.services = append(s.services, target)
	s.appConfig.Services = append(s.appConfig.Services, target.Service)
}

func (s *simulation) listNodes(service string) []*node {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(other *node) bool { return other.Service != service })
}

// scheduleAction runs action in the controller after delay. An error fails the run.
func (s *simulation) scheduleAction(delay time.Duration, action func() error) {
	s.Controller().AfterFunc(delay, func() {
		if !s.Controller().IsAlive() {
			return
		}
		if err := action(); err != nil {
			s.Fail(err)
		}
	})
}

// scheduleLoad spreads planCount plans of mix over duration, in bursts. A plan whose instance is down
// is dropped, like a request to a server that is down.
func (s *simulation) scheduleLoad(mix workload.Mix, planCount int, duration time.Duration) error {
	generator, err := workload.NewGenerator(mix, s.services, s.Random().Uint64())
	if err != nil {
		return fmt.Errorf("create the plan generator: %w", err)
	}
	for planCount > 0 {
		burstSize := world.DrawLogUniform(s.Random(), 1, min(planCount, 15))
		planCount -= burstSize
		s.scheduleAction(s.drawOffset(duration), func() error {
			caller := s.drawNode()
			for range burstSize {
				caller.startPlan(generator.NextPlan(), nil)
			}
			return nil
		})
	}
	return nil
}

// getTrueTime reads the clock that no fault steps.
func (s *simulation) getTrueTime() time.Time { return s.Controller().Now().Wall.Time() }

// Record implements checker.Recorder.
func (s *simulation) Record(event checker.Event) {
	s.history.Record(event)
	if s.IsTracing() {
		// The trace entry has its own time and instance.
		s.Tracef(world.TopicHistory, event.Instance, "%s", strings.Join(strings.Fields(event.String())[2:], " "))
	}
}
