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

// rateLimitsScenario checks that a provider gets no more requests than a shared limit allows in any window, from first attempts, retries,
// resumed runs and abort hooks under faults. Afterwards an urgent call and another tenant's must overtake a backlog.
var rateLimitsScenario = Scenario{
	Name:              "rate-limits",
	run:               runRateLimitsScenario,
	coverageSeedCount: 20,
	requiredCounters:  []string{"rate_limit_reached", "provider_refused", "provider_refund", "backlog_overtaken", "form_nodes"},
}

var (
	payDuty     = callkernel.NewMethod[int, int]("customs", "pay", callkernel.WithOptionalRoutingKey())
	reserveDuty = callkernel.NewMethod[int, int]("customs", "reserve", callkernel.WithOptionalRoutingKey())

	errProviderBusy = errors.New("the provider is busy")
)

// firstBacklogKey and the higher keys belong to calls that make one request, which succeeds.
const firstBacklogKey = 1000

// rateLimits shares the deployment and the faults of customs.
type rateLimits struct {
	*customs
	count  int
	period time.Duration
	// requestTimes has the arrivals at the provider, and requestIndexes the index of each key's first one.
	requestTimes   []time.Duration
	requestIndexes map[int]int
	// hasEffect has the expectation for each effect.
	hasEffect map[string]bool
}

func runRateLimitsScenario(s *simulation) error {
	random := s.Random()
	r := &rateLimits{
		customs: &customs{simulation: s, effects: map[string][]string{}}, requestIndexes: map[int]int{}, hasEffect: map[string]bool{},
		count: world.DrawLogUniform(random, 2, 8), period: world.DrawElement(random, time.Second, time.Second, 3*time.Second),
	}
	r.startDeployment(func(process *cluster.Process) func(context.Context, *callkernel.Kernel) error {
		return func(ctx context.Context, k *callkernel.Kernel) error { return r.setUpKernel(ctx, k, process) }
	})
	for burst := range 4 {
		r.scheduleTask(func() error { return r.performBurst(burst*100, 2*r.count) })
	}
	if err := r.runFaults(); err != nil {
		return err
	}
	checkIdle := (&holds{customs: r.customs}).checkIdle
	if err := r.WaitUntil(livenessTimeout, checkIdle); err != nil {
		return fmt.Errorf("liveness: %s after everything was healed: %w", livenessTimeout, err)
	}
	effects := slices.Concat(slices.Collect(maps.Values(r.effects))...)
	for _, effect := range slices.Sorted(maps.Keys(r.hasEffect)) {
		r.report.Committed++
		if count := len(slices.DeleteFunc(slices.Clone(effects), func(other string) bool { return other != effect })); count > 1 ||
			(count == 1) != r.hasEffect[effect] {
			return fmt.Errorf("%s: is done: %t; has %d effects", effect, r.hasEffect[effect], count)
		}
	}
	return r.overtakeBacklog()
}

func (r *rateLimits) setUpKernel(ctx context.Context, k *callkernel.Kernel, process *cluster.Process) error {
	if k.Instance().Service != "customs" {
		return nil
	}
	limit := callkernel.WithSharedRateLimit("provider", r.count, r.period)
	payDuty.Handle(k, func(ctx context.Context, run *callkernel.Run, key int) (callkernel.CommitFunc[int], error) {
		return commitEffect(payDuty, key), r.runPayment(ctx, run, customsApp{r.customs, process}, key)
	}, limit, callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: 1000, MaxBackoff: time.Second}))
	payDuty.OnAbort(k, func(_ context.Context, _ *callkernel.AbortedRun, key int) (callkernel.TxFunc, error) {
		r.Counters["provider_refund"]++
		r.recordRequest(process, key)
		return nil, nil
	})
	reserveDuty.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, key int) (int, error) {
		r.recordRequest(process, key)
		return commitEffect(reserveDuty, key)(ctx, tx)
	}, limit)
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS effects (name TEXT)`)
		return err
	})
}

// runPayment makes its requests without steps, in consecutive steps, or after a sleep.
func (r *rateLimits) runPayment(ctx context.Context, run *callkernel.Run, app customsApp, key int) error {
	request := func(ctx context.Context) (int, error) {
		r.recordRequest(app.process, key)
		if key < firstBacklogKey && r.Random().IntN(8) == 0 {
			r.Counters["provider_refused"]++
			return 0, errProviderBusy
		}
		return 0, app.SleepContext(ctx, world.DrawLogUniform(r.Random(), time.Millisecond, 2*time.Second))
	}
	if key%3 == 0 || key >= firstBacklogKey {
		_, err := request(ctx)
		return err
	}
	if _, err := callkernel.Do(ctx, run, "authorize", request); err != nil {
		return err
	}
	if key%3 == 1 {
		if err := run.Sleep(ctx, "settle", time.Second); err != nil {
			return err
		}
	}
	_, err := callkernel.Do(ctx, run, "capture", request)
	return err
}

// recordRequest is the provider. It ignores a killed process that unwinds.
func (r *rateLimits) recordRequest(process *cluster.Process, key int) {
	if !process.IsAlive() {
		return
	}
	now, index := r.Elapsed(), len(r.requestTimes)
	if _, isKnown := r.requestIndexes[key]; !isKnown {
		r.requestIndexes[key] = index
	}
	r.requestTimes = append(r.requestTimes, now)
	process.Instance.Tracef("provider_request key=%d", key)
	if index >= r.count && now-r.requestTimes[index-r.count] < r.period {
		r.Fail(fmt.Errorf("rate limit: the provider got %d requests within %s; the limit is %d per %s",
			r.count+1, now-r.requestTimes[index-r.count], r.count, r.period))
	} else if index+1 >= r.count && now-r.requestTimes[index+1-r.count] < r.period {
		r.Counters["rate_limit_reached"]++
	}
}

func (r *rateLimits) submitCall(method *callkernel.Method[int, int], key int, options ...callkernel.CallOption) (id callkernel.CallID, err error) {
	err = r.retryRequest(func(ctx context.Context, process *cluster.Process) (err error) {
		id, err = submitKey(ctx, process, method, key, options...)
		return err
	})
	return id, err
}

// performBurst makes callCount calls with random options, cancels some, and records their outcomes.
func (r *rateLimits) performBurst(firstKey, callCount int) error {
	random := r.Random()
	methods, ids := make([]*callkernel.Method[int, int], callCount), make([]callkernel.CallID, callCount)
	for index := range ids {
		options := []callkernel.CallOption{
			world.DrawElement(random, callkernel.CallOption{}, callkernel.WithPriority(random.IntN(3)-1)),
			world.DrawElement(random, callkernel.CallOption{}, callkernel.WithFairnessKey(strconv.Itoa(random.IntN(4)))),
		}
		if random.IntN(8) == 0 {
			options = append(options, world.DrawElement(random, callkernel.WithTimeout(r.drawOffset(10*time.Second)), callkernel.WithOrderingKey("order")))
		}
		if r.isSharded {
			options = append(options, callkernel.WithRoutingKey(strconv.Itoa(firstKey)))
		}
		var err error
		methods[index] = world.DrawElement(random, payDuty, payDuty, reserveDuty)
		if ids[index], err = r.submitCall(methods[index], firstKey+index, options...); err != nil {
			return err
		}
	}
	for index, id := range ids {
		if random.IntN(6) == 0 {
			if err := r.retryRequest(func(ctx context.Context, process *cluster.Process) error { return cancelCall(ctx, process, id) }); err != nil {
				return err
			}
		}
		err := r.retryRequest(func(ctx context.Context, process *cluster.Process) (err error) {
			if process.Node != nil {
				_, err = methods[index].WaitAt(ctx, process.Node, id)
			} else {
				_, err = methods[index].Wait(ctx, process.Kernel, id)
			}
			return err
		})
		if err != nil && !errors.Is(err, callkernel.ErrCancelled) && !errors.Is(err, callkernel.ErrDeadlineExceeded) {
			return err
		}
		r.hasEffect[fmt.Sprint(methods[index], " ", firstKey+index)] = err == nil
	}
	return nil
}

// overtakeBacklog bounds the requests of one tenant's backlog that precede an urgent call and another tenant's. Submitting and
// committing take time too, so the bound has the requests of a few seconds.
func (r *rateLimits) overtakeBacklog() error {
	maxPrecedingCount, key := 12+4*r.count, firstBacklogKey
	route := callkernel.CallOption{}
	if r.isSharded {
		route = callkernel.WithRoutingKey("hot")
	}
	for ; key-firstBacklogKey-r.countBacklogRequests() < 4*maxPrecedingCount && key < 2*firstBacklogKey; key++ {
		if _, err := r.submitCall(payDuty, key, route, callkernel.WithFairnessKey("bulk")); err != nil {
			return err
		}
	}
	for _, option := range []callkernel.CallOption{callkernel.WithPriority(1), callkernel.WithFairnessKey("other")} {
		key++
		if _, err := r.submitCall(payDuty, key, route, callkernel.WithFairnessKey("bulk"), option); err != nil {
			return err
		}
		submitIndex := len(r.requestTimes)
		if err := r.WaitUntil(livenessTimeout, func() error {
			if _, hasStarted := r.requestIndexes[key]; !hasStarted {
				return fmt.Errorf("the call with key %d has not started", key)
			}
			return nil
		}); err != nil {
			return fmt.Errorf("liveness: %w", err)
		}
		if count := r.requestIndexes[key] - submitIndex; count > maxPrecedingCount {
			return fmt.Errorf("fairness: %d requests preceded the call with key %d; expected at most %d", count, key, maxPrecedingCount)
		}
	}
	r.Counters["backlog_overtaken"]++
	return nil
}

func (r *rateLimits) countBacklogRequests() int {
	if first, hasStarted := r.requestIndexes[firstBacklogKey]; hasStarted {
		return len(r.requestTimes) - first
	}
	return 0
}
