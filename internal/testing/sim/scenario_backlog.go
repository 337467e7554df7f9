package sim

import (
	"runtime/debug"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// Both scenarios let a service return to the calls that senders of uneven size queued during its
// outage. Consecutive seeds cycle through backlogVariants.
var (
	backlogScenario = Scenario{Name: "backlog", run: backlogShape{
		senderCount: 40, calleeCount: 3, callCount: 12_000, outage: 2 * time.Minute, freshCallsPerSecond: 100,
	}.runScenario}
	fullBacklogScenario = Scenario{Name: "backlog-3000", run: backlogShape{
		senderCount: 3000, calleeCount: 15, callCount: 500_000, outage: 10 * time.Minute, freshCallsPerSecond: 833,
	}.runScenario}
)

const (
	backlogService = "payments"
	// backlogBulkSize is the largest number of calls that one transaction queues.
	backlogBulkSize     = 10
	backlogRequestBytes = 256
	// backlogGCPercent is low because the heap is mostly disk content, which costs nothing to mark.
	backlogGCPercent = 20
	// backlogDrainTimeout applies beyond the time that the handlers need.
	backlogDrainTimeout = 30 * time.Second
)

type backlogShape struct {
	senderCount, calleeCount, callCount int
	outage                              time.Duration
	freshCallsPerSecond                 int
}

type backlogVariant struct {
	name string
	// handlerDuration is 0 for a short handler.
	handlerDuration    time.Duration
	concurrencyLimit   int
	returnsOneInstance bool
	crashesAgain       bool
}

var backlogVariants = []backlogVariant{
	{name: "second_crash", crashesAgain: true},
	{name: "plain"},
	{name: "slow_handlers", handlerDuration: 50 * time.Millisecond, concurrencyLimit: 32},
	{name: "one_instance", returnsOneInstance: true},
}

// backlogRun is one seed of a backlog scenario.
type backlogRun struct {
	*simulation
	backlogShape
	backlogVariant

	senders, callees []*node
	monitor          *backlogMonitor
}

func (shape backlogShape) runScenario(s *simulation) error {
	defer debug.SetGCPercent(debug.SetGCPercent(backlogGCPercent))
	r := &backlogRun{simulation: s, backlogShape: shape, backlogVariant: backlogVariants[s.seed%uint64(len(backlogVariants))]}
	r.Counters["backlog_"+r.name]++
	if err := r.startCluster(); err != nil {
		return err
	}
	var endOutages []func()
	for _, callee := range r.callees {
		callee.Kill()
		endOutages = append(endOutages, callee.BeginOutage())
	}
	r.scheduleBacklog()
	r.Sleep(r.outage)

	returningCount := len(endOutages)
	if r.returnsOneInstance {
		returningCount = 1
	}
	r.monitor = newBacklogMonitor(s)
	for _, endOutage := range endOutages[:returningCount] {
		endOutage()
	}
	r.waitForDrain()
	r.Sleep(backlogDrainTimeout) // The slowest fresh calls have to count too.
	if err := r.monitor.checkBounds(r.getDrainLimit()); err != nil {
		return err
	}
	for _, endOutage := range endOutages[returningCount:] {
		endOutage()
	}
	if err := r.checkFullLiveness(); err != nil {
		return err
	}
	return r.checkHistory(checker.Options{})
}

func (r *backlogRun) startCluster() (err error) {
	r.appConfig.ConcurrencyLimit = r.concurrencyLimit
	r.addService(workload.Target{Service: backlogService, Weight: 1})
	for range r.calleeCount {
		r.callees = append(r.callees, r.addNode(backlogService))
	}
	for range r.senderCount {
		r.senders = append(r.senders, r.addNode("booking"))
	}
	if r.SharedDirectory, err = r.newUnkeyedDirectory(); err != nil {
		return err
	}
	// Thousands of simulated disks share one memory, so the senders get a small WAL and cache. The
	// callees restart with the production limits.
	productionLimits := r.limits
	r.limits.CheckpointPages, r.limits.CacheBytes = 16, 64<<10
	r.Start()
	r.Sleep(5 * time.Second)
	r.limits = productionLimits
	return nil
}

// newUnkeyedDirectory lists every instance without shards.
func (s *simulation) newUnkeyedDirectory() (*callkernel.Directory, error) {
	entries := make([]callkernel.Instance, len(s.Instances))
	for index, instance := range s.Instances {
		entries[index] = instance.Entry
	}
	return callkernel.NewDirectory(entries...)
}

func (r *backlogRun) newPlan() workload.Plan {
	plan := workload.Plan{Call: workload.Call{Service: backlogService, RequestBytes: backlogRequestBytes}, Token: r.Random().Uint64()}
	if r.handlerDuration > 0 {
		plan.Method, plan.Behavior.Duration = workload.MethodLong, r.handlerDuration
	}
	return plan
}

// scheduleBacklog gives the sender of rank n a share of callCount that is proportional to 1/n.
func (r *backlogRun) scheduleBacklog() {
	const firstWeight = 1 << 30
	totalWeight := 0
	for index := range r.senders {
		totalWeight += firstWeight / (index + 1)
	}
	for index, sender := range r.senders {
		for remaining := 1 + r.callCount*(firstWeight/(index+1))/totalWeight; remaining > 0; remaining -= backlogBulkSize {
			plan := r.newPlan()
			plan.Copies, plan.Observation = min(remaining, backlogBulkSize)-1, workload.ObserveNothing
			sender.Process.AfterFunc(r.drawOffset(r.outage), func() { sender.startPlan(plan, nil) })
		}
	}
}

func (r *backlogRun) getDrainLimit() time.Duration {
	if r.handlerDuration == 0 {
		return backlogDrainTimeout
	}
	return backlogDrainTimeout + r.handlerDuration*time.Duration(r.callCount/(r.calleeCount*r.concurrencyLimit))
}

// waitForDrain makes fresh calls until the backlog has drained or is overdue.
func (r *backlogRun) waitForDrain() {
	for deadline := r.Elapsed() + r.getDrainLimit(); !r.monitor.isDrained() && r.Elapsed() < deadline; {
		if r.crashesAgain && r.monitor.crashCount == 0 && len(r.monitor.queuedCalls) < r.callCount*2/3 {
			for _, callee := range r.callees {
				callee.Kill()
				callee.Disk.LosePower()
			}
			r.monitor.noteCrash()
		}
		sender := r.senders[r.Random().IntN(len(r.senders))]
		finishCall := r.monitor.startFreshCall(sender.Name)
		sender.startPlan(r.newPlan(), func(workload.Outcome) { finishCall(r.handlerDuration) })
		r.Sleep(r.drawOffset(2 * time.Second / time.Duration(r.freshCallsPerSecond)))
	}
}
