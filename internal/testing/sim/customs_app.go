package sim

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
)

// The application of signalsScenario: a review receives numbered signals up to the last one, and schedules call auditTick.
var (
	reviewShipment  = callkernel.NewMethod[review, []int]("customs", "review", callkernel.WithOptionalRoutingKey())
	inspectShipment = callkernel.NewMethod[time.Duration, int]("customs", "inspect", callkernel.WithOptionalRoutingKey())
	auditTick       = callkernel.NewMethod[callkernel.Tick, int]("customs", "audit", callkernel.WithOptionalRoutingKey())
	// reviewSignals has two kinds, since the order has to hold across them.
	reviewSignals = []*callkernel.Signal[reviewNote]{callkernel.NewSignal[reviewNote]("note"), callkernel.NewSignal[reviewNote]("objection")}
)

// racingStepCount is the number of a review's first steps that have a timeout.
const racingStepCount = 4

type review struct {
	Key int
	// Timeout, ContextTimeout and Inspection are 0 for a review without that case.
	Timeout, ContextTimeout, Inspection time.Duration
}

type reviewNote struct {
	Number int
	IsLast bool
}

// stepID identifies a Select of a review.
type stepID struct{ key, index int }

// customsLog holds what handlers have observed, in any attempt and whether or not that committed later.
type customsLog struct {
	outcomes  map[stepID]string
	reachedAt map[stepID]time.Time
	// reachedBy has the process of each time in reachedAt.
	reachedBy map[stepID]*cluster.Process
	// isFinishing has each tick whose handler has started. It is true once the commit function has run.
	isFinishing map[callkernel.Tick]bool
}

// customsApp is the application in one process.
type customsApp struct {
	*customs
	process *cluster.Process
}

func (a customsApp) setUpKernel(ctx context.Context, k *callkernel.Kernel) error {
	if k.Instance().Service != "customs" {
		return nil
	}
	if !a.omitsHandlers[a.process.Instance] {
		reviewShipment.Handle(k, a.runReview)
	}
	inspectShipment.Handle(k, func(ctx context.Context, run *callkernel.Run, duration time.Duration) (callkernel.CommitFunc[int], error) {
		return nil, run.Sleep(ctx, "inspect", duration)
	})
	auditTick.Handle(k, a.runAudit)
	for _, declaration := range a.schedules {
		callkernel.DeclareSchedule(k, declaration, auditTick)
	}
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS effects (name TEXT)`)
		return err
	})
}

func insertEffect(ctx context.Context, tx *callkernel.Tx, name string) error {
	_, err := tx.ExecContext(ctx, `INSERT INTO effects VALUES (?)`, name)
	return err
}

func formatReviewEffect(key int) string { return fmt.Sprint("review ", key) }

func formatTickEffect(schedule string, tick time.Time) string {
	return fmt.Sprint("tick ", schedule, " ", tick.UTC().Format(time.TimeOnly))
}

func (a customsApp) failIfAlive(format string, args ...any) {
	if a.process.IsAlive() {
		a.Fail(fmt.Errorf(format, args...))
	}
}

func (a customsApp) runReview(ctx context.Context, run *callkernel.Run, request review) (_ callkernel.CommitFunc[[]int], err error) {
	var inspection *callkernel.Child[int]
	if request.Inspection > 0 {
		if inspection, err = inspectShipment.CallChild(ctx, run, "inspect", request.Inspection); err != nil {
			return nil, err
		}
	}
	var numbers []int
	for index, note := 0, (reviewNote{}); !note.IsLast; index++ {
		id := stepID{request.Key, index}
		outcome, err := a.selectNext(ctx, run, id, request, inspection, &note)
		if err != nil {
			return nil, err
		}
		switch outcome {
		case "child":
			inspection = nil
		case "signal":
			numbers, outcome = append(numbers, note.Number), fmt.Sprint("signal ", note.Number)
			if note.Number != len(numbers) {
				a.failIfAlive("review %d has received the signals %v", request.Key, numbers)
			}
		}
		if earlier, wasDecided := a.log.outcomes[id]; wasDecided && earlier != outcome {
			a.failIfAlive("step %d of review %d ended with %s, and in an earlier attempt with %s", index, request.Key, outcome, earlier)
		} else if !wasDecided && a.process.IsAlive() {
			a.log.outcomes[id] = outcome
		}
	}
	if inspection != nil {
		_, err = inspection.Wait(ctx)
	}
	return func(ctx context.Context, tx *callkernel.Tx) ([]int, error) {
		return numbers, insertEffect(ctx, tx, formatReviewEffect(request.Key))
	}, err
}

// selectNext performs the step id, and returns what ended it.
func (a customsApp) selectNext(
	ctx context.Context, run *callkernel.Run, id stepID, request review, inspection *callkernel.Child[int], note *reviewNote,
) (outcome string, _ error) {
	cases, outcomes := []callkernel.Case{reviewSignals[0].Receive(note), reviewSignals[1].Receive(note)}, []string{"signal", "signal"}
	if inspection != nil {
		cases, outcomes = append(cases, inspection), append(outcomes, "child")
	}
	if request.Timeout > 0 && id.index < racingStepCount {
		cases, outcomes = append(cases, callkernel.After(request.Timeout)), append(outcomes, "timeout")
	}
	if request.ContextTimeout > 0 && id.index < racingStepCount {
		var cancel context.CancelFunc
		ctx, cancel = a.process.WithTimeout(ctx, request.ContextTimeout)
		defer cancel()
	}
	if _, wasReached := a.log.reachedAt[id]; !wasReached {
		a.log.reachedAt[id], a.log.reachedBy[id] = a.getTrueTime(), a.process
	}
	index, err := run.Select(ctx, fmt.Sprint("wait-", id.index), cases...)
	switch {
	case errors.Is(err, context.DeadlineExceeded) && callkernel.GetCode(err) == "":
		a.Counters["select_interrupted"]++
		return "interruption", nil
	case err != nil:
		return "", err
	}
	// Only a process without a reading of its predecessor's clock trusts the wall clock.
	clock := &a.process.Instance.Clock
	trustsWrongClock := a.log.reachedBy[id] != a.process && (clock.WasStepped() || clock.HasErrors())
	if elapsed := a.getTrueTime().Sub(a.log.reachedAt[id]); outcomes[index] == "timeout" && elapsed < request.Timeout && !trustsWrongClock {
		a.failIfAlive("step %d of review %d timed out after %s instead of %s", id.index, id.key, elapsed, request.Timeout)
	}
	a.Counters["select_"+outcomes[index]]++
	return outcomes[index], nil
}

func (a customsApp) runAudit(ctx context.Context, run *callkernel.Run, tick callkernel.Tick) (callkernel.CommitFunc[int], error) {
	tick.Time = tick.Time.UTC()
	if _, hasStarted := a.log.isFinishing[tick]; !hasStarted && a.process.IsAlive() {
		a.log.isFinishing[tick] = false
		for _, earlier := range a.tickTimes {
			isFinishing, hasStarted := a.log.isFinishing[callkernel.Tick{Schedule: tick.Schedule, Time: earlier}]
			if earlier.Before(tick.Time) && hasStarted && !isFinishing && tick.Schedule != everyTickSchedule {
				a.failIfAlive("%s overlaps that of %s", formatTickEffect(tick.Schedule, tick.Time), earlier.Format(time.TimeOnly))
			}
		}
	}
	return func(ctx context.Context, tx *callkernel.Tx) (int, error) {
		a.log.isFinishing[tick] = true
		return 0, insertEffect(ctx, tx, formatTickEffect(tick.Schedule, tick.Time))
	}, run.Sleep(ctx, "audit", a.auditDuration)
}
