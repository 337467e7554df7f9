package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// The schedules of signalsScenario. All have the same ticks, within one minute.
const (
	// everyTickSchedule and queuedSchedule have to fire each tick, and latestTickSchedule at least the last.
	everyTickSchedule  = "every"
	queuedSchedule     = "queued"
	latestTickSchedule = "latest"
	skippingSchedule   = "skipping"
	// tickMinute is the first minute of the run in which the instances are sure to have started.
	tickMinute = 2
)

// signalsScenario checks that each signal and each tick takes effect once: on single copies under drains and
// rejections, or on replicated nodes under failovers.
var signalsScenario = Scenario{
	Name:              "signals",
	run:               runSignalsScenario,
	coverageSeedCount: 500,
	requiredCounters: []string{
		"signal_resent", "select_signal", "select_child", "select_timeout", "select_interrupted", "signal_before_cancel", "signal_after_cancel",
		"key_resubmitted", "run_evicted", "call_evicted", "call_rebound", "tick_missed", "tick_overlapped",
		"operation_scale_in", "operation_deploy", "form_nodes",
	},
}

// customs is a simulation of the application in customs_app.go.
type customs struct {
	*simulation
	// members belong to service customs. callers are the same if isReplicated.
	members, callers        []*cluster.Instance
	isReplicated, isSharded bool
	omitsHandlers           map[*cluster.Instance]bool

	schedules     []callkernel.Schedule
	tickTimes     []time.Time
	auditDuration time.Duration

	log     customsLog
	clients []*reviewClient
	// activeCount counts the clients and operations that have not returned.
	activeCount int
	// effects has the rows of each instance, as last read.
	effects map[string][]string
}

func runSignalsScenario(s *simulation) error {
	c := &customs{
		simulation: s, omitsHandlers: map[*cluster.Instance]bool{}, effects: map[string][]string{},
		log: customsLog{
			outcomes: map[stepID]string{}, reachedAt: map[stepID]time.Time{}, reachedBy: map[stepID]*cluster.Process{},
			isFinishing: map[callkernel.Tick]bool{},
		},
	}
	start := c.drawSchedules()
	c.startDeployment(func(process *cluster.Process) func(context.Context, *callkernel.Kernel) error {
		return customsApp{c, process}.setUpKernel
	})
	if err := c.WaitUntil(time.Minute, c.checkFiring); err != nil {
		return err
	}
	c.Sleep(start.Sub(c.getTrueTime()))
	for key := range world.DrawLogUniform(c.Random(), 4, 24) {
		client := c.newReviewClient(key)
		c.clients = append(c.clients, client)
		c.scheduleTask(func() error {
			if err := client.performReview(); err != nil {
				return fmt.Errorf("review %d, call %s: %w", key, client.id, err)
			}
			return nil
		})
	}
	if !c.isReplicated {
		c.scheduleTask(world.DrawElement(c.Random(), c.removeMember, c.moveShards, c.deployHandlers))
	}
	if err := c.runFaults(); err != nil {
		return err
	}
	if err := c.WaitUntil(livenessTimeout, c.checkFinished); err != nil {
		return fmt.Errorf("liveness: %s after everything was healed: %w", livenessTimeout, err)
	}
	return c.checkEffects()
}

// drawSchedules returns the start of the minute of the ticks.
func (c *customs) drawSchedules() time.Time {
	start, period := c.getTrueTime().UTC().Truncate(time.Minute).Add(tickMinute*time.Minute), world.DrawElement(c.Random(), 3, 7, 20)
	for second := 0; second < 60; second += period {
		c.tickTimes = append(c.tickTimes, start.Add(time.Duration(second)*time.Second))
	}
	cron := fmt.Sprintf("*/%d %d %d %d %d *", period, start.Minute(), start.Hour(), start.Day(), start.Month())
	c.schedules = []callkernel.Schedule{{Name: everyTickSchedule, Cron: cron, Missed: callkernel.FireAllMissed, Overlap: callkernel.AllowOverlap}}
	c.schedules = append(c.schedules, world.DrawElement(c.Random(),
		callkernel.Schedule{Name: queuedSchedule, Cron: cron, Missed: callkernel.FireAllMissed, Overlap: callkernel.QueueOverlap},
		callkernel.Schedule{Name: latestTickSchedule, Cron: cron, Overlap: callkernel.QueueOverlap},
		callkernel.Schedule{Name: skippingSchedule, Cron: cron}))
	c.auditDuration = world.DrawLogUniform(c.Random(), 10*time.Millisecond, 15*time.Second)
	return start
}

func (c *customs) startDeployment(newSetup func(*cluster.Process) func(context.Context, *callkernel.Kernel) error) {
	random, defaults := c.Random(), c.limits
	c.isReplicated, c.isSharded = random.IntN(4) == 0, random.IntN(3) > 0
	c.limits = drawLimits(random)
	c.limits.IdempotencyKeyRetention, c.limits.MaxBacklogCalls = defaults.IdempotencyKeyRetention, defaults.MaxBacklogCalls
	c.limits.RejectionTimeout = time.Hour
	c.limits.FailureRetention, c.limits.FailureRetentionBytes = defaults.FailureRetention, defaults.FailureRetentionBytes
	c.ChecksInvariants, c.RollbackProbability = true, world.DrawElement(random, 0, 0, 0.02, 0.3)
	c.WakeDelay = c.drawLatency(time.Microsecond, 200*time.Microsecond)
	c.Network.Latency = c.drawLatency(50*time.Microsecond, 20*time.Millisecond)
	application := cluster.Application{StartKernel: func(process *cluster.Process) error {
		if err := newSetup(process)(process.Context(), process.Kernel); err != nil {
			return err
		}
		return process.Kernel.Start(process.Context())
	}}
	if c.isReplicated {
		c.Counters["form_nodes"]++
		c.Services = []callkernel.Service{{Name: "customs", Instances: world.DrawElement(random, 1, 3), Keyed: c.isSharded}}
		application = cluster.Application{ConfigureNode: func(process *cluster.Process, config *callkernel.NodeConfig, _ *base.Environment) {
			config.Setup = newSetup(process)
		}}
	}
	for index := range 3 {
		c.members = append(c.members, c.AddInstance(fmt.Sprint("customs-", index+1), "customs", application))
	}
	if c.callers = c.members; !c.isReplicated {
		c.callers = []*cluster.Instance{c.AddInstance("booking-1", "booking", application)}
	}
	for index, member := range c.members {
		member.OwnsNoShards = c.isReplicated || !c.isSharded || index == len(c.members)-1
	}
	c.PublishDirectory(c.ListEntries())
	for _, instance := range c.Instances {
		instance.Start()
	}
}

// scheduleTask runs task in the controller, from a random time within the minute of the ticks.
func (c *customs) scheduleTask(task func() error) {
	c.activeCount++
	c.scheduleAction(c.drawOffset(time.Minute), func() error {
		c.Controller().Go(func() {
			if err := task(); err != nil && c.Controller().IsAlive() {
				c.Fail(err)
			}
			c.activeCount--
		})
		return nil
	})
}

func (c *customs) runFaults() error {
	const duration = 70 * time.Second
	random := c.Random()
	var monitor *commitMonitor
	if c.isReplicated {
		monitor = c.startCommitMonitor(c.Services[0], c.hasHadOtherFaults)
	}
	injector := cluster.NewInjector(c.Cluster, cluster.ListFaults(time.Minute), duration/4)
	for range world.DrawLogUniform(random, 4, 31) {
		c.scheduleAction(c.drawOffset(duration), func() error {
			injector.InjectRandomFault(world.DrawElement(random, c.Instances...), cluster.AtRandomTime)
			return nil
		})
	}
	pointPeriod := world.DrawLogUniform(random, 64, 1023)
	c.ReachPoint = func(instance *cluster.Instance, point cluster.Point) {
		if random.IntN(pointPeriod) == 0 {
			injector.InjectRandomFault(instance, point)
		}
	}
	c.Sleep(duration)
	injector.Stop()
	for _, instance := range c.Instances {
		injector.RepairInstance(instance)
	}
	if monitor == nil {
		return nil
	}
	return monitor.stop()
}

func (c *customs) reloadDirectory(entries []callkernel.Instance) {
	c.PublishDirectory(entries)
	for _, reloaded := range c.Instances {
		c.scheduleAction(c.drawOffset(10*time.Second), reloaded.ReloadDirectory)
	}
}

// removeMember drains the instance without shards, under the runs that wait there.
func (c *customs) removeMember() error {
	leaving := c.members[len(c.members)-1]
	if err := c.WaitUntil(livenessTimeout, func() error {
		if err := leaving.CheckServing(); err != nil {
			return err
		}
		process := leaving.Process
		ctx, cancel := process.WithTimeout(process.Context(), time.Minute)
		defer cancel()
		if err := c.runDrain(ctx, process.Kernel); err != nil {
			return err
		}
		if err := c.readEffects(servingKernel{process, process.Kernel}); err != nil {
			return err
		}
		return c.publishRemoval(ctx, process.Kernel)
	}); err != nil {
		return fmt.Errorf("liveness: drain: %w", err)
	}
	c.Counters["operation_scale_in"]++
	leaving.Stop()
	c.reloadDirectory(slices.DeleteFunc(c.Directory(), func(entry callkernel.Instance) bool { return entry.Name == leaving.Name }))
	return nil
}

// moveShards attempts to give shard 0, and with it the schedules, to another instance.
func (c *customs) moveShards() error { return c.attemptShardMove("customs") }

// deployHandlers makes an instance reject reviews for a while, so that calls are bound again with their signals.
func (c *customs) deployHandlers() error {
	deployed := world.DrawElement(c.Random(), c.members...)
	for _, omitsHandlers := range []bool{true, false} {
		c.Counters["operation_deploy"]++
		c.omitsHandlers[deployed] = omitsHandlers
		deployed.Restart()
		c.Sleep(c.drawOffset(30 * time.Second))
	}
	return nil
}

type servingKernel struct {
	process *cluster.Process
	*callkernel.Kernel
}

// listKernels returns an error unless each instance of customs has exactly one.
func (c *customs) listKernels() (kernels []servingKernel, _ error) {
	expectedCount, names := 0, map[string]bool{}
	for _, member := range c.members {
		if member.IsEnabled() {
			expectedCount++
		}
		if process := member.Process; process != nil && process.Node != nil {
			for _, kernel := range process.Node.ListKernels() {
				kernels, names[kernel.Instance().Name] = append(kernels, servingKernel{process, kernel}), true
			}
		} else if member.CheckServing() == nil {
			kernels, names[member.Name] = append(kernels, servingKernel{process, process.Kernel}), true
		}
	}
	if c.isReplicated {
		expectedCount = c.Services[0].Instances
	}
	if len(kernels) != expectedCount || len(names) != expectedCount {
		return nil, fmt.Errorf("%d kernels run %d of %d instances", len(kernels), len(names), expectedCount)
	}
	return kernels, nil
}

// checkFiring returns an error unless the instance that the directory names fires the ticks, and has none that is due.
func (c *customs) checkFiring() error {
	kernels, err := c.listKernels()
	for _, kernel := range kernels {
		stats, statsErr := kernel.GetStats(kernel.process.Context())
		if statsErr == nil && len(stats.Schedules) > 0 && stats.Schedules[0].IsFiring && stats.Schedules[0].Owner == stats.Instance &&
			!slices.ContainsFunc(stats.Schedules, func(schedule callkernel.ScheduleStats) bool { return schedule.NextTickAt.Before(c.getTrueTime()) }) {
			return nil
		}
	}
	return cmp.Or(err, fmt.Errorf("none of %d kernels fires the ticks on time", len(kernels)))
}

// checkFinished also reads the effects.
func (c *customs) checkFinished() error {
	if c.activeCount > 0 {
		return fmt.Errorf("%d clients and operations have not returned", c.activeCount)
	}
	commitCount := c.GetCommitCount()
	kernels, err := c.listKernels()
	if err = cmp.Or(err, c.checkFiring()); err != nil {
		return err
	}
	for _, kernel := range kernels {
		stats, err := kernel.GetStats(kernel.process.Context())
		if err = cmp.Or(err, cluster.CheckStatsIdle(stats), c.readEffects(kernel)); err != nil {
			return fmt.Errorf("instance %s: %w", kernel.Instance().Name, err)
		}
	}
	if c.GetCommitCount() != commitCount {
		return fmt.Errorf("the instances have made %d further commits", c.GetCommitCount()-commitCount)
	}
	return nil
}

// readEffects also reads a row for each signal that an idle instance has failed to delete.
func (c *customs) readEffects(kernel servingKernel) error {
	return kernel.View(kernel.process.Context(), func(ctx context.Context, tx *callkernel.Tx) error {
		rows, err := tx.QueryContext(ctx, `SELECT name FROM effects UNION ALL SELECT 'stored signal ' || name FROM callkernel_signals`)
		if err != nil {
			return err
		}
		defer rows.Close()
		var names []string
		for rows.Next() {
			names = append(names, "")
			if err := rows.Scan(&names[len(names)-1]); err != nil {
				return err
			}
		}
		c.effects[kernel.Instance().Name] = names
		return rows.Err()
	})
}

func (c *customs) checkEffects() error {
	counts, isRequired := map[string]int{}, map[string]bool{}
	for _, names := range c.effects {
		for _, name := range names {
			counts[name]++
		}
	}
	for _, client := range c.clients {
		if c.report.Committed++; client.isDone {
			isRequired[formatReviewEffect(client.request.Key)] = true
		}
	}
	for _, schedule := range c.schedules {
		for index, tick := range c.tickTimes {
			isLast := schedule.Name == latestTickSchedule && index == len(c.tickTimes)-1
			isRequired[formatTickEffect(schedule.Name, tick)] = schedule.Missed == callkernel.FireAllMissed || isLast
		}
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		if _, isAllowed := isRequired[name]; !isAllowed || counts[name] > 1 {
			return fmt.Errorf("the databases have %d rows %q: %v", counts[name], name, c.effects)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(isRequired)) {
		if isRequired[name] && counts[name] == 0 {
			return fmt.Errorf("no database has the row %q", name)
		}
	}
	return nil
}
