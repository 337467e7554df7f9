package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// callbacksScenario checks that a wait receives a completion if and only if that was accepted, while two senders compete at random
// nodes: on single copies, or on replicated nodes under failovers.
var callbacksScenario = Scenario{
	Name:              "callbacks",
	run:               runCallbacksScenario,
	coverageSeedCount: 100,
	requiredCounters: []string{
		"callback_completed", "callback_repeated", "callback_idempotency_conflict", "callback_callback_closed", "callback_before_wait",
		"callback_timed_out", "run_evicted", "form_nodes",
	},
}

var (
	collectTransfer = callkernel.NewMethod[int, int]("customs", "collect", callkernel.WithOptionalRoutingKey())
	transferSettled = callkernel.NewCallback[int]("settled")
)

// callbacks shares the deployment, the faults and the final check of holds.
type callbacks struct {
	*holds
	transfers []transfer
}

// transfer is what the handler and the senders have observed for the call with one key.
type transfer struct {
	waitDelay, timeout time.Duration
	token              string
	isWaiting          bool
	// acceptedPayload is 0 until a sender has got no error.
	acceptedPayload              int
	hasFirstCompletion, isClosed bool
	status                       callkernel.Status
}

func runCallbacksScenario(s *simulation) error {
	c := &callbacks{&holds{customs: &customs{simulation: s, effects: map[string][]string{}}}, make([]transfer, world.DrawLogUniform(s.Random(), 4, 24))}
	c.startDeployment(func(process *cluster.Process) func(context.Context, *callkernel.Kernel) error {
		return func(ctx context.Context, k *callkernel.Kernel) error {
			return c.setUpKernel(ctx, k, customsApp{c.customs, process})
		}
	})
	for key := range c.transfers {
		c.transfers[key] = transfer{waitDelay: c.drawOffset(3 * time.Second), timeout: c.drawOffset(40 * time.Second)}
		c.scheduleTask(func() error { return c.performTransfer(key) })
		for payload := 1; payload <= 2; payload++ {
			c.scheduleTask(func() error { return c.sendCompletions(key, payload) })
		}
	}
	if err := c.runFaults(); err != nil {
		return err
	}
	if err := c.WaitUntil(livenessTimeout, c.checkIdle); err != nil {
		return fmt.Errorf("liveness: %s after everything was healed: %w", livenessTimeout, err)
	}
	return c.checkTransfers()
}

func (c *callbacks) setUpKernel(ctx context.Context, k *callkernel.Kernel, app customsApp) error {
	if k.Instance().Service != "customs" {
		return nil
	}
	collectTransfer.Handle(k, func(ctx context.Context, run *callkernel.Run, key int) (callkernel.CommitFunc[int], error) {
		t := &c.transfers[key]
		pending, err := transferSettled.Create(ctx, run, "token")
		if err != nil {
			return nil, err
		}
		if t.token != "" && t.token != pending.Token() {
			app.failIfAlive("the call with key %d has the tokens %s and %s", key, t.token, pending.Token())
		}
		if t.token = pending.Token(); !t.isWaiting {
			err = app.SleepContext(ctx, t.waitDelay)
		}
		var payload int
		if t.isWaiting = true; err == nil {
			_, err = run.Select(ctx, "settled", pending.Receive(&payload), callkernel.After(t.timeout))
		}
		if err == nil && key%2 == 0 { // A closed callback must refuse a completion while its run continues.
			err = run.Sleep(ctx, "after", 10*time.Second)
		}
		return func(ctx context.Context, tx *callkernel.Tx) (int, error) {
			return payload, insertEffect(ctx, tx, fmt.Sprint(key, " ", payload))
		}, err
	})
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS effects (name TEXT)`)
		return err
	})
}

func (c *callbacks) performTransfer(key int) error {
	var id callkernel.CallID
	err := c.retryRequest(func(ctx context.Context, process *cluster.Process) (err error) {
		id, err = submitKey(ctx, process, collectTransfer, key)
		return err
	})
	if err == nil && c.Random().IntN(4) == 0 {
		c.Sleep(c.drawOffset(20 * time.Second))
		err = c.retryRequest(func(ctx context.Context, process *cluster.Process) error { return cancelCall(ctx, process, id) })
	}
	for t := &c.transfers[key]; err == nil && !t.status.State.IsFinal() && c.Controller().IsAlive(); c.Sleep(time.Second) {
		err = c.retryRequest(func(ctx context.Context, process *cluster.Process) (err error) {
			t.status, err = readStatus(ctx, process, id)
			return err
		})
	}
	return err
}

// sendCompletions delivers payload several times, and a wrong token once.
func (c *callbacks) sendCompletions(key, payload int) error {
	t := &c.transfers[key]
	for t.token == "" && c.Controller().IsAlive() {
		if c.Sleep(100 * time.Millisecond); t.status.State.IsFinal() && t.token == "" {
			return nil
		}
	}
	for range 1 + c.Random().IntN(3) {
		c.Sleep(world.DrawLogUniform(c.Random(), time.Millisecond, time.Minute))
		isRepeated, err := c.complete(t.token, payload)
		if err := c.noteAnswer(t, payload, isRepeated, err); err != nil {
			return fmt.Errorf("the call with key %d, payload %d: %w", key, payload, err)
		}
	}
	if _, err := c.complete(t.token[:len(t.token)-1]+"0", payload); !errors.Is(err, callkernel.ErrUnknownCallback) {
		return fmt.Errorf("a wrong token got the code %q", callkernel.GetCode(err))
	}
	return nil
}

// complete repeats a completion at random members until one gives an answer that no fault explains.
func (c *callbacks) complete(token string, payload int) (isRepeated bool, err error) {
	err = c.retryRequestAt(c.members, func(ctx context.Context, process *cluster.Process) (err error) {
		if process.Node != nil {
			isRepeated, err = transferSettled.CompleteAt(ctx, process.Node, token, payload)
		} else {
			isRepeated, err = transferSettled.Complete(ctx, process.Kernel, token, payload)
		}
		if errors.Is(err, callkernel.ErrCommitUnknown) {
			return callkernel.ErrStopped
		}
		return err
	})
	return isRepeated, err
}

func (c *callbacks) noteAnswer(t *transfer, payload int, isRepeated bool, err error) error {
	switch code := callkernel.GetCode(err); {
	case code == callkernel.CodeCallbackClosed, code == callkernel.CodeIdempotencyConflict && t.acceptedPayload != payload:
		c.Counters["callback_"+string(code)]++
		t.isClosed = t.isClosed || code == callkernel.CodeCallbackClosed
		return nil
	case err != nil:
		return err
	case t.acceptedPayload != 0 && t.acceptedPayload != payload || t.hasFirstCompletion && !isRepeated:
		return fmt.Errorf("it was accepted after payload %d; is repeated: %t", t.acceptedPayload, isRepeated)
	case isRepeated:
		c.Counters["callback_repeated"]++
	case !t.isWaiting:
		c.Counters["callback_before_wait"]++
	default:
		c.Counters["callback_completed"]++
	}
	t.acceptedPayload, t.hasFirstCompletion = payload, t.hasFirstCompletion || !isRepeated
	return nil
}

func (c *callbacks) checkTransfers() error {
	var expected []string
	for key, t := range c.transfers {
		c.report.Committed++
		if t.isClosed && t.acceptedPayload != 0 || t.status.State == callkernel.StateFailed {
			return fmt.Errorf("the call with key %d is %s; accepted payload: %d; was reported as closed: %t",
				key, t.status.State, t.acceptedPayload, t.isClosed)
		}
		if t.status.State == callkernel.StateDone {
			if expected = append(expected, fmt.Sprint(key, " ", t.acceptedPayload)); t.acceptedPayload == 0 {
				c.Counters["callback_timed_out"]++
			}
		}
	}
	effects := slices.Concat(slices.Collect(maps.Values(c.effects))...)
	if slices.Sort(expected); !slices.Equal(expected, slices.Sorted(slices.Values(effects))) {
		return fmt.Errorf("the handlers have committed the keys and payloads %q, and the answers imply %q", slices.Sorted(slices.Values(effects)), expected)
	}
	return nil
}
