package sim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// holdsScenario checks that a held run commits nothing until its cancel, and continues after the release or the expiry of its hold:
// on single copies, or on replicated nodes under failovers.
var holdsScenario = Scenario{
	Name:              "holds",
	run:               runHoldsScenario,
	coverageSeedCount: 200,
	requiredCounters:  []string{"held_call_cancelled", "hold_released", "hold_left_to_expire", "run_evicted", "form_nodes"},
}

// awaitVerdict commits its effect as soon as the scenario has decided its key, as a handler takes its fallback after an awaited call's cancel.
var awaitVerdict = callkernel.NewMethod[int, int]("customs", "await", callkernel.WithOptionalRoutingKey())

// holds shares the deployment and the faults of customs.
type holds struct {
	*customs
	// isDecided and isCancelled are indexed by key.
	isDecided, isCancelled []bool
}

func runHoldsScenario(s *simulation) error {
	keyCount := world.DrawLogUniform(s.Random(), 2, 12)
	h := &holds{&customs{simulation: s, effects: map[string][]string{}}, make([]bool, keyCount), make([]bool, keyCount)}
	h.startDeployment(func(process *cluster.Process) func(context.Context, *callkernel.Kernel) error {
		return func(ctx context.Context, k *callkernel.Kernel) error {
			return h.setUpKernel(ctx, k, customsApp{h.customs, process})
		}
	})
	for key := range keyCount {
		h.scheduleTask(func() error { return h.holdCall(key) })
	}
	if err := h.runFaults(); err != nil {
		return err
	}
	if err := h.WaitUntil(livenessTimeout, h.checkIdle); err != nil {
		return fmt.Errorf("liveness: %s after everything was healed: %w", livenessTimeout, err)
	}
	effects := slices.Concat(slices.Collect(maps.Values(h.effects))...)
	for key, isCancelled := range h.isCancelled {
		h.report.Committed++
		if hasEffect := slices.Contains(effects, fmt.Sprint(awaitVerdict, " ", key)); hasEffect == isCancelled {
			return fmt.Errorf("the call with key %d: was cancelled while held: %t; has an effect: %t", key, isCancelled, hasEffect)
		}
	}
	return nil
}

func (h *holds) setUpKernel(ctx context.Context, k *callkernel.Kernel, app customsApp) error {
	if k.Instance().Service != "customs" {
		return nil
	}
	awaitVerdict.Handle(k, func(ctx context.Context, run *callkernel.Run, key int) (_ callkernel.CommitFunc[int], err error) {
		for number := 0; err == nil && !h.isDecided[key]; number++ {
			if key%2 == 0 {
				err = run.Sleep(ctx, fmt.Sprint("poll ", number), 10*time.Second)
			} else { // Only the interruption of the attempt stops this one.
				err = app.SleepContext(ctx, time.Second)
			}
		}
		return commitEffect(awaitVerdict, key), err
	})
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS effects (name TEXT)`)
		return err
	})
}

// holdCall makes a call, which may arrive only after its hold, and then cancels it, releases it, or lets its hold expire.
func (h *holds) holdCall(key int) error {
	var id callkernel.CallID
	options := []callkernel.CallOption{callkernel.WithDelay(world.DrawElement(h.Random(), 0, 0, 10*time.Second))}
	if err := h.retryRequest(func(ctx context.Context, process *cluster.Process) (err error) {
		id, err = submitKey(ctx, process, awaitVerdict, key, options...)
		return err
	}); err != nil {
		return err
	}
	h.Sleep(h.drawOffset(5 * time.Second))
	request := callkernel.HoldRequest{
		Name: strconv.Itoa(key), Calls: []callkernel.HeldCall{{CallID: id}}, Duration: base.MaxHoldDuration, Interrupts: true,
	}
	ending := world.DrawElement(h.Random(), "held_call_cancelled", "held_call_cancelled", "hold_released", "hold_left_to_expire")
	if h.Counters[ending]++; ending == "hold_left_to_expire" {
		request.Duration = world.DrawLogUniform(h.Random(), time.Second, time.Minute)
	}
	h.applyToCallees(func(ctx context.Context, k *callkernel.Kernel) error {
		_, err := k.HoldRuns(ctx, request)
		return err
	})
	h.isDecided[key] = true
	h.Sleep(h.drawOffset(40 * time.Second))
	switch ending {
	case "held_call_cancelled":
		h.isCancelled[key] = true
		return h.retryRequest(func(ctx context.Context, process *cluster.Process) error { return cancelCall(ctx, process, id) })
	case "hold_released":
		h.applyToCallees(func(ctx context.Context, k *callkernel.Kernel) error {
			_, err := k.ReleaseHolds(ctx, request.Name)
			return err
		})
	}
	return nil
}

func cancelCall(ctx context.Context, process *cluster.Process, id callkernel.CallID) error {
	if process.Node != nil {
		_, err := process.Node.Cancel(ctx, id)
		return err
	}
	return process.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.Cancel(ctx, id)
		return err
	})
}

// applyToCallees repeats change until it has succeeded on each instance of the service.
func (h *holds) applyToCallees(change func(context.Context, *callkernel.Kernel) error) {
	instanceCount, isApplied := len(h.members), map[string]bool{}
	if h.isReplicated {
		instanceCount = h.Services[0].Instances
	}
	for ; len(isApplied) < instanceCount && h.Controller().IsAlive(); h.Sleep(100 * time.Millisecond) {
		process := world.DrawElement(h.Random(), h.members...).Process
		if process == nil || process.Node == nil && !process.IsServing() {
			continue
		}
		finished := h.Controller().NewSignal()
		process.Go(func() {
			defer finished.Notify()
			for _, k := range listProcessKernels(process) {
				if name := k.Instance().Name; !isApplied[name] && change(process.Context(), k) == nil && process.IsAlive() {
					isApplied[name] = true
				}
			}
		})
		_ = finished.Wait(h.Controller().Context()) // The loop ends with the controller.
	}
}

func (h *holds) checkIdle() error {
	if h.activeCount > 0 {
		return fmt.Errorf("%d operators have not returned", h.activeCount)
	}
	kernels, err := h.listKernels()
	if !h.isReplicated {
		kernels, err = append(kernels, servingKernel{h.callers[0].Process, nil}), cmp.Or(err, h.callers[0].CheckServing())
	}
	if err != nil {
		return err
	}
	for _, kernel := range kernels {
		stats, err := cmp.Or(kernel.Kernel, kernel.process.Kernel).GetStats(kernel.process.Context())
		if err = cmp.Or(err, cluster.CheckStatsIdle(stats)); err != nil {
			return err
		}
	}
	for _, kernel := range kernels {
		if kernel.Kernel != nil {
			err = cmp.Or(err, h.readEffects(kernel))
		}
	}
	return err
}
