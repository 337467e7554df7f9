package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// redriveScenario checks that calls which fail in an outage are found by label, and that racing operators give each of
// them one effect: on single copies, or on replicated nodes under failovers.
var redriveScenario = Scenario{
	Name:              "redrive",
	run:               runRedriveScenario,
	coverageSeedCount: 300,
	requiredCounters:  []string{"call_redriven", "steps_taken_over", "redrive_repeated", "redrive_refused", "compensation_queued", "form_nodes"},
}

// redrives is a simulation of the application in redrive_app.go. It shares the deployment and the faults of customs.
type redrives struct {
	*customs
	logs                           []*clearanceLog
	isInOutage, hasAbortHook       bool
	abortDuration, releaseDuration time.Duration
	// newCalls has the re-drive that an operator was told of, by failed call.
	newCalls map[callkernel.CallID]callkernel.CallID
}

func runRedriveScenario(s *simulation) error {
	random := s.Random()
	r := &redrives{
		customs: &customs{simulation: s, effects: map[string][]string{}}, newCalls: map[callkernel.CallID]callkernel.CallID{},
		isInOutage: true, hasAbortHook: random.IntN(2) == 0,
		abortDuration:   world.DrawLogUniform(random, time.Millisecond, 10*time.Second),
		releaseDuration: world.DrawLogUniform(random, time.Millisecond, 10*time.Second),
	}
	r.startDeployment(func(process *cluster.Process) func(context.Context, *callkernel.Kernel) error {
		return clearanceApp{customsApp{r.customs, process}, r}.setUpKernel
	})
	for key := range world.DrawLogUniform(random, 2, 10) {
		r.logs = append(r.logs, &clearanceLog{map[callkernel.CallID]bool{}, map[callkernel.CallID]bool{}, map[string]bool{}, false})
		r.scheduleTask(func() error { return r.submitClearance(key) })
	}
	r.scheduleAction(30*time.Second+r.drawOffset(time.Minute), func() error {
		r.isInOutage = false
		return nil
	})
	for range 2 {
		r.Controller().Go(r.runOperator)
	}
	if err := r.runFaults(); err != nil {
		return err
	}
	if err := r.WaitUntil(livenessTimeout, r.checkCleared); err != nil {
		return fmt.Errorf("liveness: %s after everything was healed: %w", livenessTimeout, err)
	}
	if err := r.checkClearances(); err != nil {
		return err
	}
	r.Sleep(time.Minute) // A short Retention ends.
	return r.checkSearch()
}

func (r *redrives) submitClearance(key int) error {
	options := []callkernel.CallOption{callkernel.WithLabel("batch", "outage"), callkernel.WithLabel("shipment", strconv.Itoa(key))}
	if r.isSharded && key%2 == 0 {
		options = append(options, callkernel.WithRoutingKey(strconv.Itoa(key)))
	}
	return r.retryRequest(func(ctx context.Context, process *cluster.Process) error {
		if process.Node != nil {
			_, err := clearShipment.Submit(ctx, process.Node, strconv.Itoa(key), key, options...)
			return err
		}
		return process.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
			_, err := clearShipment.Call(ctx, tx, key, append(slices.Clip(options), callkernel.WithIdempotencyKey(strconv.Itoa(key)))...)
			return err
		})
	})
}

func listProcessKernels(process *cluster.Process) []*callkernel.Kernel {
	if process.Node != nil {
		return process.Node.ListKernels()
	}
	return []*callkernel.Kernel{process.Kernel}
}

// runOperator re-drives every failed call over and over, also those that have a re-drive. The next round repeats what fails.
func (r *redrives) runOperator() {
	for ; r.Controller().IsAlive(); r.Sleep(r.drawOffset(30 * time.Second)) {
		_ = r.retryRequest(func(ctx context.Context, process *cluster.Process) error {
			for _, kernel := range listProcessKernels(process) {
				var ids []callkernel.CallID
				filter := callkernel.CallFilter{Labels: map[string]string{"batch": "outage"}, States: []callkernel.State{callkernel.StateFailed}}
				for status, err := range kernel.FindCalls(ctx, filter) {
					if errors.Is(status.Err, callkernel.ErrRedriveRefused) {
						r.noteRefusal(status)
					} else if err == nil {
						ids = append(ids, status.CallID)
					}
				}
				results, _ := kernel.RedriveCalls(ctx, ids, callkernel.RedriveOptions{})
				for _, result := range results {
					r.noteRedrive(process, result)
				}
			}
			return nil
		})
	}
}

func (r *redrives) noteRefusal(status callkernel.Status) {
	key := slices.IndexFunc(r.logs, func(log *clearanceLog) bool { return log.calls[status.Redrives] })
	if !isRefused(key) {
		r.Fail(fmt.Errorf("the re-drive %s of shipment %d was refused: %w", status.CallID, key, status.Err))
		return
	}
	r.logs[key].wasRefused = true
}

func (r *redrives) noteRedrive(process *cluster.Process, result callkernel.RedriveResult) {
	earlier, wasRedriven := r.newCalls[result.CallID]
	switch {
	case !process.IsAlive() || result.Err != nil:
	case wasRedriven && earlier != result.NewCallID:
		r.Fail(fmt.Errorf("call %s was re-driven as %s and as %s", result.CallID, earlier, result.NewCallID))
	case wasRedriven:
		r.Counters["redrive_repeated"]++
	default:
		r.newCalls[result.CallID] = result.NewCallID
	}
}

func (r *redrives) countEffects(method fmt.Stringer, key int) (count int) {
	for _, names := range r.effects {
		for _, name := range names {
			if name == fmt.Sprint(method, " ", key) {
				count++
			}
		}
	}
	return count
}

func (r *redrives) checkCleared() error {
	kernels, err := r.listKernels()
	for _, kernel := range kernels {
		stats, statsErr := kernel.GetStats(kernel.process.Context())
		err = cmp.Or(err, statsErr, cluster.CheckStatsIdle(stats), r.readEffects(kernel))
	}
	for key, log := range r.logs {
		if err == nil && (r.countEffects(clearShipment, key) == 0 && !log.wasRefused || r.countEffects(archivePapers, key) == 0) {
			return fmt.Errorf("shipment %d is not cleared: %v", key, r.effects)
		}
	}
	return err
}

func (r *redrives) checkClearances() error {
	for key, log := range r.logs {
		r.report.Committed++
		for _, method := range []fmt.Stringer{clearShipment, payFee, filePapers, stampPapers, archivePapers, surveyCargo, weighCargo} {
			if count := r.countEffects(method, key); count > 1 || count == 0 && !log.wasRefused {
				return fmt.Errorf("%s has taken effect %d times for shipment %d", method, count, key)
			}
		}
		holds, releases := r.countEffects(takeHold, key), r.countEffects(releaseHold, key)
		if holds != releases+r.countEffects(clearShipment, key) || isRefused(key) && holds != 1 {
			return fmt.Errorf("shipment %d has %d holds and %d releases", key, holds, releases)
		}
		if log.wasRefused {
			r.Counters["redrive_refused"]++
			continue
		}
		liveKeyCount := 0
		for _, isVoided := range log.isVoided {
			if !isVoided {
				liveKeyCount++
			}
		}
		if liveKeyCount != 1 {
			return fmt.Errorf("shipment %d is registered under %d keys that are not voided: %v", key, liveKeyCount, log.isVoided)
		}
	}
	return nil
}

// checkSearch requires that each label finds all failed calls of its shipment, as one chain of re-drives.
func (r *redrives) checkSearch() error {
	for key, log := range r.logs {
		var failed []callkernel.Status
		filter := callkernel.CallFilter{Labels: map[string]string{"shipment": strconv.Itoa(key)}, States: []callkernel.State{base.StateFailed}}
		if err := r.WaitUntil(livenessTimeout, func() (err error) {
			failed, err = r.findCalls(filter)
			return err
		}); err != nil {
			return err
		}
		if len(failed) < len(log.calls)-1 {
			return fmt.Errorf("the label of shipment %d finds %d failed calls, and %d calls have run", key, len(failed), len(log.calls))
		}
		for index, status := range failed {
			isRefusal := log.wasRefused && index == len(failed)-1
			isLinked := index == 0 || status.Redrives == failed[index-1].CallID && status.CallID == failed[index-1].RedrivenAs
			if status.RedrivenAs.IsZero() != isRefusal || !isLinked {
				return fmt.Errorf("the failed calls of shipment %d are not one chain: %+v", key, failed)
			}
		}
	}
	return nil
}

func (r *redrives) findCalls(filter callkernel.CallFilter) (found []callkernel.Status, _ error) {
	kernels, err := r.listKernels()
	if !r.isReplicated {
		kernels, err = []servingKernel{{r.callers[0].Process, nil}}, r.callers[0].CheckServing()
	}
	if err != nil {
		return nil, err
	}
	for _, kernel := range kernels {
		for status, err := range cmp.Or(kernel.Kernel, kernel.process.Kernel).FindCalls(kernel.process.Context(), filter) {
			if err != nil {
				return nil, err
			}
			found = append(found, status)
		}
	}
	return found, nil
}
