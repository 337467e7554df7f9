package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// earlyResultsScenario checks G4 for outcomes that a Wait returns before their commit. It fails the caller's leader at that moment, and
// reads the call in every way on every node.
var earlyResultsScenario = Scenario{
	Name:              "early-results",
	run:               runEarlyResultsScenario,
	coverageSeedCount: 200,
	requiredCounters: []string{
		"result_deferred", "unconfirmed_call_inherited", "unconfirmed_call_read", "read_after_wait_and_fault",
		"wait_returned_done", "wait_returned_failed", "wait_returned_cancelled",
	},
}

// charge says what its handler does.
type charge struct {
	Key     int
	Delay   time.Duration
	IsValid bool
}

var (
	// chargeCard has a short handler, and chargeAccount a long one that sleeps for Delay.
	chargeCard    = callkernel.NewMethod[charge, int]("payments", "charge_card")
	chargeAccount = callkernel.NewMethod[charge, int]("payments", "charge_account")
	// These return the state of another call of their instance, from a short handler and from the commit of a long one.
	inspectInHandler = callkernel.NewMethod[callkernel.CallID, callkernel.State]("booking", "inspect_in_handler")
	inspectInCommit  = callkernel.NewMethod[callkernel.CallID, callkernel.State]("booking", "inspect_in_commit")
)

// earlyResults shares the clients' plumbing and the random faults of customs. Its members are the nodes of the service payments.
type earlyResults struct {
	*customs
	calls []*observedCall
	// takeovers injects the faults that follow a Wait, after one in takeoverPeriod.
	takeovers      *cluster.Injector
	takeoverPeriod int
	// setUpCaller, unless nil, is the start of the caller's Setup.
	setUpCaller func(context.Context, *callkernel.Kernel) error
}

func runEarlyResultsScenario(s *simulation) error {
	e := &earlyResults{customs: &customs{simulation: s, effects: map[string][]string{}}}
	e.drawSettings()
	e.startServices()
	if err := e.WaitUntil(time.Minute, e.CheckIdle); err != nil {
		return err
	}
	e.takeovers, e.takeoverPeriod = cluster.NewInjector(e.Cluster, e.listTakeoverFaults(), 10*time.Second), world.DrawElement(e.Random(), 2, 4, 12)
	for burst := range world.DrawLogUniform(e.Random(), 4, 16) {
		e.scheduleTask(func() error { return e.runBurst(burst) })
	}
	if err := e.runFaults(); err != nil {
		return err
	}
	e.takeovers.Stop()
	for _, instance := range e.Instances {
		e.takeovers.RepairInstance(instance)
	}
	if err := e.WaitUntil(livenessTimeout, e.checkFinished); err != nil {
		return fmt.Errorf("liveness: %s after everything was healed: %w", livenessTimeout, err)
	}
	for _, call := range e.calls {
		e.report.Committed++
		if hasEffect := slices.Contains(e.effects["payments.0"], fmt.Sprint(call.request.Key)); hasEffect != (call.finalState == callkernel.StateDone) {
			return fmt.Errorf("G1: call %s was returned as %s; it has an effect: %t", call.id, call.finalState, hasEffect)
		}
	}
	return nil
}

func (e *earlyResults) drawSettings() {
	random, defaults := e.Random(), e.limits
	e.limits = drawLimits(random)
	e.limits.Retention, e.limits.RetentionBytes, e.limits.RejectionTimeout = defaults.Retention, defaults.RetentionBytes, time.Hour
	e.limits.IdempotencyKeyRetention, e.limits.MaxBacklogCalls = defaults.IdempotencyKeyRetention, defaults.MaxBacklogCalls
	e.limits.FailureRetention, e.limits.FailureRetentionBytes = defaults.FailureRetention, defaults.FailureRetentionBytes
	e.limits.EarlyResultDelay = world.DrawElement(random, time.Millisecond, 50*time.Millisecond, 50*time.Millisecond, 2*time.Second)
	e.ChecksInvariants, e.RollbackProbability = true, world.DrawElement(random, 0, 0, 0.02, 0.3)
	e.WakeDelay = e.drawLatency(time.Microsecond, 200*time.Microsecond)
	e.Network.Latency = e.drawLatency(50*time.Microsecond, 20*time.Millisecond)
}

func (e *earlyResults) startServices() {
	e.Services = []callkernel.Service{{Name: "booking", Instances: 1}, {Name: "payments", Instances: 1}}
	application := cluster.Application{ConfigureNode: func(process *cluster.Process, config *callkernel.NodeConfig, _ *base.Environment) {
		config.Setup = func(ctx context.Context, k *callkernel.Kernel) error {
			if e.setUpCaller != nil && k.Instance().Service == "booking" {
				if err := e.setUpCaller(ctx, k); err != nil {
					return err
				}
			}
			return setUpCharges(ctx, k, process)
		}
	}}
	for number := 1; number <= 3; number++ {
		e.callers = append(e.callers, e.AddInstance(fmt.Sprint("booking-", number), "booking", application))
		e.members = append(e.members, e.AddInstance(fmt.Sprint("payments-", number), "payments", application))
	}
	for _, instance := range e.Instances {
		instance.OwnsNoShards, instance.Disk.SyncLatency = true, e.drawLatency(100*time.Microsecond, 20*time.Millisecond)
	}
	e.PublishDirectory(e.ListEntries())
	for _, instance := range e.Instances {
		instance.Start()
	}
}

func setUpCharges(ctx context.Context, k *callkernel.Kernel, process *cluster.Process) error {
	if k.Instance().Service == "booking" {
		setUpInspections(k)
		return nil
	}
	applyCharge := func(ctx context.Context, tx *callkernel.Tx, request charge) (int, error) {
		if !request.IsValid {
			return 0, callkernel.Permanent(errors.New("the charge is invalid"))
		}
		return request.Key, insertEffect(ctx, tx, fmt.Sprint(request.Key))
	}
	chargeCard.HandleTx(k, applyCharge)
	chargeAccount.Handle(k, func(ctx context.Context, _ *callkernel.Run, request charge) (callkernel.CommitFunc[int], error) {
		commit := func(ctx context.Context, tx *callkernel.Tx) (int, error) { return applyCharge(ctx, tx, request) }
		return commit, process.Instance.Cluster.SleepContext(ctx, request.Delay)
	})
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS effects (name TEXT)`)
		return err
	})
}

// listTakeoverFaults includes one after which the deposed leader still reaches the callee, and one after which its successor does not.
func (e *earlyResults) listTakeoverFaults() []cluster.Fault {
	partition := func(first, second []*cluster.Instance, isPartitioned bool) {
		for _, instance := range first {
			for _, peer := range second {
				instance.MessageFaults.SetPartitioned(peer.Name, netfault.Inbound, isPartitioned && peer != instance)
				instance.MessageFaults.SetPartitioned(peer.Name, netfault.Outbound, isPartitioned && peer != instance)
			}
		}
	}
	faults := slices.DeleteFunc(cluster.ListFaults(0), func(fault cluster.Fault) bool {
		return !slices.Contains([]string{"kill", "power_loss", "graceful_restart", "pause", "full_disk", "connection_reset"}, fault.Name)
	})
	return append(faults, cluster.Fault{Name: "partition_from_replicas", Inject: func(leader *cluster.Instance) func() {
		partition([]*cluster.Instance{leader}, e.callers, true)
		return func() { partition([]*cluster.Instance{leader}, e.callers, false) }
	}}, cluster.Fault{Name: "kill_without_callee", Inject: func(leader *cluster.Instance) func() {
		partition(e.members, e.callers, true)
		leader.Kill()
		endOutage := leader.BeginOutage()
		return func() {
			partition(e.members, e.callers, false)
			endOutage()
		}
	}})
}

// runBurst makes overlapping calls, so that a takeover finds them in different phases.
func (e *earlyResults) runBurst(burst int) error {
	for range world.DrawLogUniform(e.Random(), 1, 8) {
		call := e.drawCall(burst)
		e.calls, e.activeCount = append(e.calls, call), e.activeCount+1
		e.Controller().Go(func() {
			if err := e.performCall(call); err != nil && e.Controller().IsAlive() {
				e.Fail(fmt.Errorf("call %s: %w", call.id, err))
			}
			e.activeCount--
		})
		e.Sleep(world.DrawLogUniform(e.Random(), time.Microsecond, 300*time.Millisecond))
	}
	return nil
}

func (e *earlyResults) drawCall(burst int) *observedCall {
	random := e.Random()
	call := &observedCall{
		method:  world.DrawElement(random, chargeCard, chargeCard, chargeAccount),
		request: charge{Key: len(e.calls), Delay: world.DrawLogUniform(random, time.Millisecond, 2*time.Second), IsValid: random.IntN(4) > 0},
	}
	call.options = append(call.options, callkernel.WithLabel("key", strconv.Itoa(call.request.Key)))
	if random.IntN(6) == 0 {
		call.options = append(call.options, callkernel.WithTimeout(world.DrawLogUniform(random, time.Millisecond, time.Second)))
	}
	if random.IntN(6) == 0 {
		call.options = append(call.options, callkernel.WithOrderingKey(strconv.Itoa(burst)))
	}
	return call
}

func (e *earlyResults) performCall(call *observedCall) error {
	if err := e.retryRequest(func(ctx context.Context, process *cluster.Process) (err error) {
		call.id, err = call.method.Submit(ctx, process.Node, strconv.Itoa(call.request.Key), call.request, call.options...)
		return err
	}); err != nil {
		return err
	}
	if e.Random().IntN(4) == 0 {
		e.Controller().Go(func() { e.readRepeatedly(call) })
	}
	if e.Random().IntN(3*e.takeoverPeriod) == 0 { // The outcome then reaches a leader that is being deposed.
		e.failLeader()
		e.Controller().Go(func() { e.readRepeatedly(call) })
	}
	if e.Random().IntN(4) == 0 {
		if err := e.retryRequest(call.checkCancel); err != nil {
			return err
		}
	}
	if err := e.retryRequest(func(ctx context.Context, process *cluster.Process) error {
		err := call.checkWait(ctx, process)
		if err == nil && e.Random().IntN(e.takeoverPeriod) == 0 {
			e.scheduleAction(0, func() error { // The fault can end this task.
				call.hasHadFault = e.failLeader()
				return nil
			})
		}
		return err
	}); err != nil {
		return err
	}
	e.Counters["wait_returned_"+call.finalState.String()]++
	e.readRepeatedly(call)
	return e.retryRequest(call.checkWait)
}

// failLeader injects a fault into a node that runs the caller, if there is one.
func (e *earlyResults) failLeader() (isFound bool) {
	for _, instance := range e.callers {
		if process := instance.Process; process != nil && process.Node != nil && len(process.Node.ListKernels()) > 0 {
			e.takeovers.InjectRandomFault(instance, "returned_wait")
			return true
		}
	}
	return false
}

func (e *earlyResults) checkFinished() error {
	if e.activeCount > 0 {
		return fmt.Errorf("%d clients have not returned", e.activeCount)
	}
	if err := e.CheckIdle(); err != nil {
		return err
	}
	err := errors.New("no node runs the callee")
	for _, process := range e.ListProcesses("payments") {
		for _, kernel := range listProcessKernels(process) {
			err = e.readEffects(servingKernel{process, kernel})
		}
	}
	return err
}
