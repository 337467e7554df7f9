package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// controlScenario checks that no handler commits during a pause, that each continues after the resume, and that a termination and the
// effect of its run exclude each other: on single copies, or on replicated nodes under failovers.
var controlScenario = Scenario{
	Name:              "control",
	run:               runControlScenario,
	coverageSeedCount: 100,
	requiredCounters: []string{
		"method_paused", "service_paused", "run_terminated", "termination_too_late", "evicted_run_terminated", "terminated_run_compensated", "form_nodes",
	},
}

var (
	// settleDuty calls DisableCancel and runs stampDuty as a child. Its key then selects a dutyKind.
	settleDuty = callkernel.NewMethod[int, int]("customs", "settle", callkernel.WithOptionalRoutingKey())
	stampDuty  = callkernel.NewMethod[int, int]("customs", "stamp", callkernel.WithOptionalRoutingKey())
)

type dutyKind int

const (
	failingDuty dutyKind = iota
	endlessDuty
	sleepingDuty
	workingDuty
	dutyKindCount
)

func getDutyKind(key int) dutyKind { return dutyKind(key) % dutyKindCount }

// control shares the deployment, the faults and the operator's requests of holds.
type control struct {
	*holds
	duties []duty
}

// duty is what the operator and the client know of the call with one key.
type duty struct {
	status       callkernel.Status
	isTerminated bool
}

func runControlScenario(s *simulation) error {
	c := &control{&holds{customs: &customs{simulation: s, effects: map[string][]string{}}}, make([]duty, world.DrawLogUniform(s.Random(), 4, 24))}
	c.startDeployment(func(process *cluster.Process) func(context.Context, *callkernel.Kernel) error {
		return func(ctx context.Context, k *callkernel.Kernel) error {
			return c.setUpKernel(ctx, k, customsApp{c.customs, process})
		}
	})
	for key := range c.duties {
		c.scheduleTask(func() error { return c.performDuty(key) })
	}
	c.scheduleTask(c.pauseRepeatedly)
	if err := c.runFaults(); err != nil {
		return err
	}
	if err := c.WaitUntil(livenessTimeout, c.checkIdle); err != nil {
		return fmt.Errorf("liveness: %s after everything was healed: %w", livenessTimeout, err)
	}
	return c.checkDuties()
}

func (c *control) setUpKernel(ctx context.Context, k *callkernel.Kernel, app customsApp) error {
	if k.Instance().Service != "customs" {
		return nil
	}
	settleDuty.Handle(k, func(ctx context.Context, run *callkernel.Run, key int) (callkernel.CommitFunc[int], error) {
		return commitUnlessPaused(settleDuty, key), runDuty(ctx, run, key, app)
	})
	settleDuty.OnAbort(k, func(_ context.Context, _ *callkernel.AbortedRun, key int) (callkernel.TxFunc, error) {
		return func(ctx context.Context, tx *callkernel.Tx) error {
			return insertEffect(ctx, tx, fmt.Sprint("aborted ", key))
		}, nil
	})
	stampDuty.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, key int) (int, error) {
		return commitUnlessPaused(stampDuty, key)(ctx, tx)
	})
	stampDuty.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, child callkernel.Result[int, int]) error {
		return insertEffect(ctx, tx, fmt.Sprint("compensated ", child.Request))
	})
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS effects (name TEXT); CREATE TABLE IF NOT EXISTS pauses (method TEXT PRIMARY KEY)`)
		return err
	})
}

func runDuty(ctx context.Context, run *callkernel.Run, key int, app customsApp) error {
	if err := run.DisableCancel(ctx); err != nil {
		return err
	}
	if _, err := stampDuty.RunChild(ctx, run, "stamp", key); err != nil {
		return err
	}
	switch getDutyKind(key) {
	case failingDuty:
		_, err := callkernel.Do(ctx, run, "pay", func(context.Context) (int, error) { return 0, errors.New("the account is closed") })
		return err
	case endlessDuty:
		return run.Sleep(ctx, "wait", 1000*time.Hour)
	case sleepingDuty:
		return run.Sleep(ctx, "wait", 15*time.Second)
	default:
		return app.SleepContext(ctx, 5*time.Second)
	}
}

// commitUnlessPaused adds a row that checkDuties refuses if the operator has seen the method paused, and no earlier attempt running.
func commitUnlessPaused(method fmt.Stringer, key int) callkernel.CommitFunc[int] {
	return func(ctx context.Context, tx *callkernel.Tx) (int, error) {
		if _, err := tx.ExecContext(ctx, `INSERT INTO effects SELECT 'commit during a pause of ' || ?1 FROM pauses WHERE method IN ('', ?1)`,
			method.String()); err != nil {
			return 0, err
		}
		return commitEffect(method, key)(ctx, tx)
	}
}

var errAttemptsRunning = errors.New("earlier attempts are running")

func (c *control) pauseRepeatedly() error {
	for range 1 + c.Random().IntN(3) {
		method := world.DrawElement(c.Random(), "", settleDuty.String(), stampDuty.String())
		c.Counters[map[bool]string{true: "service_paused", false: "method_paused"}[method == ""]]++
		execute := func(ctx context.Context, k *callkernel.Kernel, statement string) error {
			return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := tx.ExecContext(ctx, statement, method)
				return err
			})
		}
		c.applyToCallees(func(ctx context.Context, k *callkernel.Kernel) error {
			switch pause, err := k.Pause(ctx, callkernel.PauseRequest{Method: method}); {
			case err != nil:
				return err
			case pause.RunningAttempts > 0:
				return errAttemptsRunning
			}
			if _, err := k.ReleaseHolds(ctx); err != nil { // It must end no pause.
				return err
			}
			return execute(ctx, k, `INSERT OR IGNORE INTO pauses VALUES (?)`)
		})
		c.Sleep(c.drawOffset(30 * time.Second))
		c.applyToCallees(func(ctx context.Context, k *callkernel.Kernel) error {
			err := execute(ctx, k, `DELETE FROM pauses WHERE method = ?`)
			if err == nil {
				_, err = k.Resume(ctx, method)
			}
			return err
		})
		c.Sleep(c.drawOffset(5 * time.Second))
	}
	return nil
}

// performDuty makes a call, perhaps cancels it, and terminates it if it cannot end by itself, and otherwise at random.
func (c *control) performDuty(key int) error {
	var id callkernel.CallID
	err := c.retryRequest(func(ctx context.Context, process *cluster.Process) (err error) {
		id, err = submitKey(ctx, process, settleDuty, key)
		return err
	})
	c.Sleep(c.drawOffset(20 * time.Second))
	if err == nil && c.Random().IntN(3) == 0 {
		err = c.retryRequest(func(ctx context.Context, process *cluster.Process) error { return cancelCall(ctx, process, id) })
	}
	d, isTerminating := &c.duties[key], getDutyKind(key) <= endlessDuty || c.Random().IntN(3) > 0
	for ; err == nil && !d.status.State.IsFinal() && c.Controller().IsAlive(); c.Sleep(time.Second) {
		if isTerminating && !d.isTerminated {
			c.applyToCallees(func(ctx context.Context, k *callkernel.Kernel) error { return c.terminateDuty(ctx, k, key, id) })
		}
		err = c.retryRequest(func(ctx context.Context, process *cluster.Process) (err error) {
			d.status, err = readStatus(ctx, process, id)
			return err
		})
	}
	if isTerminating && d.status.State == callkernel.StateDone {
		c.Counters["termination_too_late"]++
	}
	return err
}

// submitKey makes the call of method with key once, however often it is repeated.
func submitKey(
	ctx context.Context, process *cluster.Process, method *callkernel.Method[int, int], key int, options ...callkernel.CallOption,
) (id callkernel.CallID, _ error) {
	if process.Node != nil {
		return method.Submit(ctx, process.Node, strconv.Itoa(key), key, options...)
	}
	err := process.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		id, err = method.Call(ctx, tx, key, append(slices.Clip(options), callkernel.WithIdempotencyKey(strconv.Itoa(key)))...)
		return err
	})
	return id, err
}

func readStatus(ctx context.Context, process *cluster.Process, id callkernel.CallID) (callkernel.Status, error) {
	if process.Node != nil {
		return process.Node.GetStatus(ctx, id)
	}
	return process.Kernel.GetStatus(ctx, id)
}

func (c *control) terminateDuty(ctx context.Context, k *callkernel.Kernel, key int, id callkernel.CallID) error {
	activities, _ := k.GetRunActivities(ctx, id) // Only a counter depends on it.
	err := k.TerminateRun(ctx, callkernel.TerminateRequest{CallID: id})
	if errors.Is(err, callkernel.ErrUnknownCall) || errors.Is(err, callkernel.ErrCallFinished) {
		return nil
	}
	if err == nil {
		c.duties[key].isTerminated = true
		c.Counters["run_terminated"]++
		if getDutyKind(key) == endlessDuty && len(activities) == 0 {
			c.Counters["evicted_run_terminated"]++
		}
	}
	return err
}

// checkDuties compares the rows of all instances with the final status of each call.
func (c *control) checkDuties() error {
	counts := map[string]int{}
	for _, name := range slices.Concat(slices.Collect(maps.Values(c.effects))...) {
		counts[name]++
	}
	for key, d := range c.duties {
		c.report.Committed++
		isDone, stampCount := d.status.State == callkernel.StateDone, min(counts[fmt.Sprint(stampDuty, " ", key)], 1)
		hasTerminatedError := d.status.State == callkernel.StateFailed && errors.Is(d.status.Err, callkernel.ErrTerminated)
		if d.isTerminated && !hasTerminatedError || d.status.State == callkernel.StateFailed && !hasTerminatedError {
			return fmt.Errorf("the call with key %d is %s with the code %q; was terminated: %t",
				key, d.status.State, callkernel.GetCode(d.status.Err), d.isTerminated)
		}
		expectedCounts := map[string]int{settleDuty.String(): 1, stampDuty.String(): 1, "aborted": 0, "compensated": 0}
		if !isDone {
			expectedCounts = map[string]int{
				settleDuty.String(): 0, stampDuty.String(): stampCount, "aborted": max(min(d.status.Attempt, 1), stampCount),
				"compensated": stampCount,
			}
			c.Counters["terminated_run_compensated"] += uint64(stampCount)
		}
		for _, kind := range slices.Sorted(maps.Keys(expectedCounts)) {
			name := fmt.Sprint(kind, " ", key)
			if counts[name] != expectedCounts[kind] {
				return fmt.Errorf("the call with key %d is %s, and has %d rows %q instead of %d", key, d.status.State, counts[name], name, expectedCounts[kind])
			}
			delete(counts, name)
		}
	}
	if len(counts) > 0 {
		return fmt.Errorf("the databases have unexpected rows: %v", counts)
	}
	return nil
}
