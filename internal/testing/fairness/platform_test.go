package fairness

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

type commitFunc = callkernel.CommitFunc[int]

var (
	fastShort = callkernel.NewMethod[int, int]("callee", "fast_short")
	fastLong  = callkernel.NewMethod[int, int]("callee", "fast_long")
	// waitForSignal is done once it has received approval.
	waitForSignal = callkernel.NewMethod[int, int]("callee", "wait_for_signal")
	approval      = callkernel.NewSignal[int]("approval")
	fastQuery     = callkernel.NewQuery[int, int]("callee", "fast_query")
)

// platform is a caller and a callee, with one instance on three nodes each.
type platform struct {
	*callkerneltest.Simulation

	t              testing.TB
	caller, callee *callkerneltest.Service
	// follower is a node of caller that does not run its instance.
	follower *callkerneltest.Node
	keyCount int
}

// workload has the functions of one test, of which setUp may be nil.
type workload struct {
	// setUp registers further functions on the instances of both services.
	setUp       func(p *platform, k *callkernel.Kernel)
	resultHooks []callkernel.AnyMethod
	run         func(p *platform)
}

func runWorkload(t *testing.T, w workload) {
	t.Parallel()
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 1, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		p := &platform{Simulation: sim, t: t}
		setUp := func(_ context.Context, k *callkernel.Kernel) error {
			if isCallee(k) {
				registerHandlers(k)
			}
			if w.setUp != nil {
				w.setUp(p, k)
			}
			return nil
		}
		p.caller = sim.AddService(callkernel.Service{Name: "caller", Instances: 1}, 3, setUp, w.resultHooks...)
		p.callee = sim.AddService(callkernel.Service{Name: "callee", Instances: 1}, 3, setUp)
		sim.Start()
		sim.Sleep(time.Minute) // The instances move to their preferred nodes.
		p.follower = p.findNode(p.caller, false)
		w.run(p)
	})
}

func isCallee(k *callkernel.Kernel) bool { return k.Instance().Service == "callee" }

func respondWith(value int) commitFunc {
	return func(context.Context, *callkernel.Tx) (int, error) { return value, nil }
}

func echoValue(_ context.Context, _ *callkernel.Tx, value int) (int, error) { return value, nil }

func registerHandlers(k *callkernel.Kernel) {
	fastShort.HandleTx(k, echoValue)
	fastQuery.Handle(k, echoValue)
	fastLong.Handle(k, func(ctx context.Context, run *callkernel.Run, value int) (commitFunc, error) {
		saved, err := callkernel.Do(ctx, run, "step", func(context.Context) (int, error) { return value, nil })
		return respondWith(saved), err
	}, callkernel.WithConcurrencyLimit(16))
	waitForSignal.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (commitFunc, error) {
		value, err := approval.Wait(ctx, run, "approval")
		return respondWith(value), err
	})
}

func (p *platform) findNode(service *callkerneltest.Service, isLeader bool) *callkerneltest.Node {
	index := slices.IndexFunc(service.ListNodes(), func(candidate *callkerneltest.Node) (isMatch bool) {
		require.NoError(p.t, candidate.RunClient(func(_ context.Context, node *callkernel.Node) error {
			isMatch = len(node.ListKernels()) > 0 == isLeader
			return nil
		}))
		return isMatch
	})
	return service.ListNodes()[index]
}

func (p *platform) newKey() string {
	p.keyCount++
	return fmt.Sprint("key-", p.keyCount)
}

// startClients starts count clients at node at once. The result reports how many have returned.
func (p *platform) startClients(
	node *callkerneltest.Node, count int, client func(ctx context.Context, node *callkernel.Node, index int) error,
) (finishedCount *int) {
	finishedCount = new(int)
	for index := range count {
		p.Go(func() {
			assert.NoError(p.t, node.RunClient(func(ctx context.Context, node *callkernel.Node) error { return client(ctx, node, index) }))
			*finishedCount++
		})
	}
	return finishedCount
}

func (p *platform) waitForClients(finishedCount *int, expectedCount int) {
	for deadline := p.Now().Add(10 * time.Minute); *finishedCount < expectedCount; p.Sleep(10 * time.Millisecond) {
		require.True(p.t, p.Now().Before(deadline), "%d of %d clients have returned", *finishedCount, expectedCount)
	}
}

// submitCalls returns once count calls of method are committed.
func (p *platform) submitCalls(method *callkernel.Method[int, int], count int) []callkernel.CallID {
	ids := make([]callkernel.CallID, count)
	p.waitForClients(p.startClients(p.follower, count, func(ctx context.Context, node *callkernel.Node, index int) (err error) {
		ids[index], err = method.Submit(ctx, node, p.newKey(), index)
		return err
	}), count)
	return ids
}

func expectValue(expected int) func(int, error) error {
	return func(actual int, err error) error {
		if err == nil && actual != expected {
			return fmt.Errorf("the response is %d, expected %d", actual, expected)
		}
		return err
	}
}

func cancelAndWait(ctx context.Context, node *callkernel.Node, id callkernel.CallID) error {
	cancelID, err := node.Cancel(ctx, id)
	if err != nil {
		return err
	}
	outcome, err := node.WaitCancel(ctx, cancelID)
	if err == nil && !outcome.Stopped {
		return errors.New("the cancel has not stopped its call")
	}
	return err
}

// probe is one kind of unrelated operation, which starts at each interval.
type probe struct {
	name     string
	interval time.Duration
	run      func(ctx context.Context, node *callkernel.Node, index int) error
}

func (p *platform) listProbes() []probe {
	afterSubmit := func(
		method *callkernel.Method[int, int], finish func(context.Context, *callkernel.Node, callkernel.CallID, int) error,
	) func(context.Context, *callkernel.Node, int) error {
		return func(ctx context.Context, node *callkernel.Node, index int) error {
			id, err := method.Submit(ctx, node, p.newKey(), index)
			if err != nil {
				return err
			}
			return finish(ctx, node, id, index)
		}
	}
	return []probe{
		{"short call", 5 * time.Millisecond,
			afterSubmit(fastShort, func(ctx context.Context, node *callkernel.Node, id callkernel.CallID, index int) error {
				return expectValue(index)(fastShort.WaitAt(ctx, node, id))
			})},
		{"long call", 50 * time.Millisecond, func(ctx context.Context, node *callkernel.Node, index int) error {
			return expectValue(index)(fastLong.SubmitAndWait(ctx, node, p.newKey(), index))
		}},
		{"query", 50 * time.Millisecond, func(ctx context.Context, node *callkernel.Node, index int) error {
			return expectValue(index)(fastQuery.RunAt(ctx, node, "key", index))
		}},
		{"cancel", 50 * time.Millisecond, afterSubmit(waitForSignal, func(ctx context.Context, node *callkernel.Node, id callkernel.CallID, _ int) error {
			return cancelAndWait(ctx, node, id)
		})},
		{"signal", 50 * time.Millisecond,
			afterSubmit(waitForSignal, func(ctx context.Context, node *callkernel.Node, id callkernel.CallID, index int) error {
				return errors.Join(approval.Submit(ctx, node, id, p.newKey(), index), expectValue(index)(waitForSignal.WaitAt(ctx, node, id)))
			})},
	}
}

// requireLatency runs each probe at the follower for duration, and requires that none takes longer than limit.
func (p *platform) requireLatency(duration, limit time.Duration) {
	probes, maxLatencies, startedCount, finishedCount := p.listProbes(), map[string]time.Duration{}, 0, 0
	for _, probe := range probes {
		for index := range int(duration / probe.interval) {
			startedCount++
			p.Go(func() {
				p.Sleep(time.Duration(index) * probe.interval)
				startedAt := p.Now()
				assert.NoError(p.t, p.follower.RunClient(func(ctx context.Context, node *callkernel.Node) error { return probe.run(ctx, node, index) }))
				maxLatencies[probe.name] = max(maxLatencies[probe.name], p.Now().Sub(startedAt))
				finishedCount++
			})
		}
	}
	p.waitForClients(&finishedCount, startedCount)
	p.t.Log(maxLatencies)
	for _, probe := range probes {
		assert.LessOrEqual(p.t, maxLatencies[probe.name], limit, probe.name)
	}
}
