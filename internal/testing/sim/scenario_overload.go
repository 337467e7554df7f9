package sim

import (
	"math"
	"runtime/debug"
	"time"

	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// Both scenarios overload one callee on a slow core, kill it in the middle, and let it drain the backlog
// beside fresh calls. Consecutive seeds cycle through overloadVariants.
var (
	overloadScenario     = Scenario{Name: "overload", run: overloadShape{senderCount: 200, slowdown: 40}.runScenario}
	fullOverloadScenario = Scenario{Name: "overload-3000", run: overloadShape{senderCount: 3000, slowdown: 10}.runScenario}
)

const (
	overloadService = "tracking"
	// isolatedCallCost is what the callee spends on a call that has frames of its own and shares its commit.
	isolatedCallCost = 85 * time.Microsecond
	// baseLoadPercent of the capacity is offered before and after the overload.
	baseLoadPercent      = 50
	overloadRampDuration = 20 * time.Second
	overloadDuration     = 30 * time.Second
	overloadKillDuration = time.Second
)

type overloadShape struct {
	senderCount int
	// slowdown is the callee's world.CPU.Slowdown.
	slowdown int
}

type overloadVariant struct {
	name string
	// loadPercent is the offered load during the overload, relative to the capacity.
	loadPercent     int
	hasSingleSender bool
}

var overloadVariants = []overloadVariant{
	{name: "3x", loadPercent: 300},
	{name: "1.5x", loadPercent: 150},
	{name: "10x", loadPercent: 1000},
	{name: "3x_single_sender", loadPercent: 300, hasSingleSender: true},
	{name: "10x_single_sender", loadPercent: 1000, hasSingleSender: true},
}

// overloadRun is one seed of an overload scenario.
type overloadRun struct {
	*simulation
	overloadShape
	overloadVariant

	senders []*node
	callee  *node
	monitor *overloadMonitor
}

func (shape overloadShape) runScenario(s *simulation) error {
	return shape.runVariant(s, overloadVariants[s.seed%uint64(len(overloadVariants))])
}

func (shape overloadShape) runVariant(s *simulation, variant overloadVariant) error {
	defer debug.SetGCPercent(debug.SetGCPercent(backlogGCPercent))
	r := &overloadRun{simulation: s, overloadShape: shape, overloadVariant: variant}
	if err := r.startCluster(); err != nil {
		return err
	}
	r.monitor = newOverloadMonitor(s, r.callee.Name, r.getCapacity())
	r.offerLoad(baseLoadPercent, r.newDeadline(overloadRampDuration), r.startUnobservedCall)
	r.offerLoad(baseLoadPercent, r.monitor.hasSettled, r.startUnobservedCall)
	r.monitor.startOverload()
	r.offerLoad(r.loadPercent, r.newDeadline(overloadDuration/2), r.startUnobservedCall)
	r.monitor.noteKill()
	r.callee.Kill()
	r.Controller().AfterFunc(overloadKillDuration, r.callee.BeginOutage())
	r.offerLoad(r.loadPercent, r.newDeadline(overloadDuration/2), r.startUnobservedCall)

	isOverdue := r.newDeadline(r.monitor.endOverload())
	r.offerLoad(baseLoadPercent, func() bool { return r.monitor.isDrained() && r.monitor.hasSettled() || isOverdue() }, r.startFreshCall)
	if r.monitor.isDrained() && r.monitor.getGoodputAfterRestart() == math.MaxInt64 {
		r.repeatOverload()
	}
	r.Sleep(backlogDrainTimeout) // The slowest fresh calls have to count too.
	if err := r.monitor.checkBounds(maxReconnectDurationPerSender * time.Duration(shape.senderCount*shape.slowdown)); err != nil {
		return err
	}
	if err := r.checkFullLiveness(); err != nil {
		return err
	}
	return r.checkHistory(checker.Options{})
}

// repeatOverload saturates the restarted callee for one goodputWindow, after a drain that ended too soon to contain one.
func (r *overloadRun) repeatOverload() {
	r.Counters["overload_repeated"]++
	startCall := func(sender *node, plan workload.Plan) {
		plan.Observation = workload.ObserveNothing
		sender.startPlan(plan, nil)
	}
	r.offerLoad(baseLoadPercent, r.newDeadline(settlingDuration), startCall) // The fresh calls finish meanwhile.
	r.monitor.repeatedAt = r.Elapsed()
	r.offerLoad(r.loadPercent, r.newDeadline(repeatedOverloadDuration), startCall)
}

// getCapacity returns the calls per second that the callee can finish if no two share a frame.
func (r *overloadRun) getCapacity() int {
	return int(time.Second / (isolatedCallCost * time.Duration(r.slowdown)))
}

func (r *overloadRun) startCluster() (err error) {
	r.addService(workload.Target{Service: overloadService, Weight: 1})
	r.callee = r.addNode(overloadService)
	r.callee.CPU.Slowdown = r.slowdown
	for range r.senderCount {
		if r.senders = append(r.senders, r.addNode("booking")); r.hasSingleSender {
			break
		}
	}
	if r.SharedDirectory, err = r.newUnkeyedDirectory(); err != nil {
		return err
	}
	// Thousands of simulated disks share one memory, so all instances get a small WAL and cache. Reports among the
	// senders would take most of the real time.
	r.limits.CheckpointPages, r.limits.CacheBytes = 16, 64<<10
	r.limits.WitnessInterval = time.Minute
	r.Start()
	r.Sleep(5 * time.Second)
	return nil
}

func (r *overloadRun) newDeadline(duration time.Duration) (hasPassed func() bool) {
	deadline := r.Elapsed() + duration
	return func() bool { return r.Elapsed() >= deadline }
}

// offerLoad starts calls on random senders, at loadPercent of the capacity, until isFinished returns true.
func (r *overloadRun) offerLoad(loadPercent int, isFinished func() bool, startCall func(*node, workload.Plan)) {
	meanInterval := time.Second * 100 / time.Duration(loadPercent*r.getCapacity())
	// Each event of the controller polls every process, so the arrivals get a process of their own.
	arrivals, finished := r.NewProcess("arrivals", new(world.Clock)), make(chan struct{})
	arrivals.Go(func() {
		defer close(finished)
		for arrivals.IsAlive() && !isFinished() {
			plan := workload.Plan{Call: workload.Call{Service: overloadService, RequestBytes: backlogRequestBytes}, Token: r.Random().Uint64()}
			startCall(r.senders[r.Random().IntN(len(r.senders))], plan)
			r.Sleep(r.drawOffset(2 * meanInterval))
		}
	})
	r.WaitClosed(finished)
}

func (r *overloadRun) startUnobservedCall(sender *node, plan workload.Plan) {
	plan.Observation = workload.ObserveNothing
	sender.startPlan(plan, func(outcome workload.Outcome) { r.monitor.addQueuedCall(outcome.CallID) })
}

func (r *overloadRun) startFreshCall(sender *node, plan workload.Plan) {
	finishCall := r.monitor.startFreshCall()
	sender.startPlan(plan, func(workload.Outcome) { finishCall() })
}
