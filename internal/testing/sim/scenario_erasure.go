package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// erasureScenario purges half of the customers, from the moment of their calls on. No file may keep their data, no call may run twice,
// and the others must keep their responses: on single copies, or on replicated nodes under failovers.
var erasureScenario = Scenario{
	Name:              "erasure",
	run:               runErasureScenario,
	coverageSeedCount: 100,
	requiredCounters:  []string{"purge_met_open_call", "purge_met_busy_run", "done_call_purged", "failed_call_purged", "form_nodes"},
}

// dossier is every payload of the scenario.
type dossier struct {
	Key  int
	Name string
}

var (
	screenCustomer = callkernel.NewMethod[dossier, dossier]("customs", "screen", callkernel.WithOptionalRoutingKey())
	checkRegistry  = callkernel.NewMethod[dossier, dossier]("customs", "check", callkernel.WithOptionalRoutingKey())
	withdrawCheck  = callkernel.NewMethod[dossier, dossier]("customs", "withdraw", callkernel.WithOptionalRoutingKey())
	customerReply  = callkernel.NewSignal[dossier]("reply")
)

// erasure shares the deployment, the faults and the final check of holds.
type erasure struct{ *holds }

func formatCustomerName(key int) string { return fmt.Sprintf("customer-%d-name", key) }

func newDossier(key int) dossier {
	return dossier{key, strings.Repeat(formatCustomerName(key), 1+key%5*key%7*20)}
}

func isCustomerPurged(key int) bool { return key%2 == 0 }

func isCustomerRefused(key int) bool { return key%3 == 0 }

func runErasureScenario(s *simulation) error {
	e := &erasure{&holds{customs: &customs{simulation: s, effects: map[string][]string{}}}}
	e.startDeployment(func(*cluster.Process) func(context.Context, *callkernel.Kernel) error { return setUpErasureKernel })
	// A purge cannot follow a call whose record has expired before that of its run.
	e.limits.RetentionBytes = base.NewDefaultLimits().RetentionBytes
	e.limits.Replication.ErasureInterval = world.DrawLogUniform(s.Random(), 100*time.Millisecond, 20*time.Second)
	keyCount := world.DrawLogUniform(s.Random(), 4, 16)
	for key := range keyCount {
		e.scheduleTask(func() error {
			if err := e.serveCustomer(key); err != nil {
				return fmt.Errorf("the customer with key %d: %w", key, err)
			}
			return nil
		})
	}
	if err := e.runFaults(); err != nil {
		return err
	}
	if err := e.WaitUntil(livenessTimeout, e.checkIdle); err != nil {
		return fmt.Errorf("liveness: %s after everything was healed: %w", livenessTimeout, err)
	}
	var expected []string
	for key := range keyCount {
		if e.report.Committed++; !isCustomerRefused(key) {
			expected = append(expected, strconv.Itoa(key))
		}
	}
	effects := slices.Sorted(slices.Values(slices.Concat(slices.Collect(maps.Values(e.effects))...)))
	effects = slices.DeleteFunc(effects, func(name string) bool { return strings.HasPrefix(name, "stored signal") })
	if slices.Sort(expected); !slices.Equal(effects, expected) {
		return fmt.Errorf("the handlers have committed the keys %q instead of %q", effects, expected)
	}
	return e.WaitUntil(2*time.Minute, func() error { return e.checkFiles(keyCount) })
}

func setUpErasureKernel(ctx context.Context, k *callkernel.Kernel) error {
	if k.Instance().Service != "customs" {
		return nil
	}
	screenCustomer.Handle(k, func(ctx context.Context, run *callkernel.Run, request dossier) (callkernel.CommitFunc[dossier], error) {
		return func(ctx context.Context, tx *callkernel.Tx) (dossier, error) {
			return request, insertEffect(ctx, tx, strconv.Itoa(request.Key))
		}, runScreening(ctx, run, request)
	})
	checkRegistry.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request dossier) (dossier, error) {
		if request.Key < 0 {
			return dossier{}, callkernel.Permanent(errors.New(request.Name))
		}
		return request, nil
	})
	withdrawCheck.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, request dossier) (dossier, error) { return request, nil })
	checkRegistry.OnCompensate(k, func(ctx context.Context, tx *callkernel.Tx, child callkernel.Result[dossier, dossier]) error {
		_, err := withdrawCheck.Call(ctx, tx, child.Response)
		return err
	})
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS effects (name TEXT)`)
		return err
	})
}

// runScreening stores the name in a step, the progress, a signal, two children, a compensation and errors.
func runScreening(ctx context.Context, run *callkernel.Run, request dossier) error {
	name := formatCustomerName(request.Key)
	_, err := callkernel.Do(ctx, run, name, func(context.Context) (dossier, error) { return request, nil })
	if err = cmp.Or(err, run.ReportProgress(ctx, name)); err != nil {
		return err
	}
	checked, err := checkRegistry.RunChild(ctx, run, "check", request, callkernel.WithOrderingKey(name))
	if err != nil {
		return err
	}
	if _, err := checkRegistry.RunChild(ctx, run, "fail", dossier{-1, name}); callkernel.GetCode(err) != callkernel.CodeHandlerFailed {
		return err
	}
	reply, err := customerReply.Wait(ctx, run, "reply")
	if err == nil && (isCustomerRefused(request.Key) || reply != request || checked != request) {
		return callkernel.Permanent(errors.New(name))
	}
	return err
}

func submitScreening(ctx context.Context, process *cluster.Process, key int) (id callkernel.CallID, _ error) {
	request, name := newDossier(key), formatCustomerName(key)
	options := []callkernel.CallOption{callkernel.WithLabel("customer", name), callkernel.WithMetadata("name", name)}
	if process.Node != nil {
		id, err := screenCustomer.Submit(ctx, process.Node, name, request, options...)
		if err == nil {
			err = customerReply.Submit(ctx, process.Node, id, name, request)
		}
		return id, err
	}
	err := process.Kernel.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
		if id, err = screenCustomer.Call(ctx, tx, request, append(options, callkernel.WithIdempotencyKey(name))...); err == nil {
			err = customerReply.SendWithKey(ctx, tx, id, name, request)
		}
		return err
	})
	return id, err
}

// serveCustomer repeats the submission after the purge.
func (e *erasure) serveCustomer(key int) error {
	var ids [2]callkernel.CallID
	for index := range ids {
		if err := e.retryRequest(func(ctx context.Context, process *cluster.Process) (err error) {
			ids[index], err = submitScreening(ctx, process, key)
			return err
		}); err != nil {
			return err
		}
		e.Sleep(world.DrawLogUniform(e.Random(), time.Millisecond, time.Minute))
		for index == 0 && isCustomerPurged(key) && !e.purgeCustomer(key) && e.Controller().IsAlive() {
			e.Sleep(world.DrawLogUniform(e.Random(), time.Millisecond, time.Second))
		}
	}
	var response dossier
	var outcome error
	err := e.retryRequest(func(ctx context.Context, process *cluster.Process) error {
		status, err := readStatus(ctx, process, ids[0])
		switch {
		case err == nil && process.Node != nil:
			response, outcome = screenCustomer.WaitAt(ctx, process.Node, status.CallID)
		case err == nil:
			response, outcome = screenCustomer.Wait(ctx, process.Kernel, status.CallID)
		}
		if code := callkernel.GetCode(outcome); err == nil && code != callkernel.CodeExpired && code != callkernel.CodeHandlerFailed {
			return outcome
		}
		return err
	})
	switch hasName := response == newDossier(key) || outcome != nil && strings.Contains(outcome.Error(), formatCustomerName(key)); {
	case err != nil:
		return err
	case ids[0] != ids[1]:
		return fmt.Errorf("its key has made the calls %s and %s", ids[0], ids[1])
	case hasName == isCustomerPurged(key) || outcome == nil && !hasName || isCustomerRefused(key) && errors.Is(outcome, callkernel.ErrExpired):
		return fmt.Errorf("its call has the response %.40q and the error code %q", response.Name, callkernel.GetCode(outcome))
	case isCustomerPurged(key):
		e.Counters[map[bool]string{true: "failed_call_purged", false: "done_call_purged"}[isCustomerRefused(key)]]++
	}
	return nil
}

// purgeCustomer does what "callkernel purge" does, and reports whether nothing was open or busy.
func (e *erasure) purgeCustomer(key int) (isComplete bool) {
	isComplete = true
	for request := (callkernel.PurgeRequest{Labels: map[string]string{"customer": formatCustomerName(key)}}); request.Validate() == nil; {
		var next callkernel.PurgeRequest
		purge := func(ctx context.Context, k *callkernel.Kernel) error {
			report, err := k.Purge(ctx, request)
			e.Counters["purge_met_open_call"] += uint64(len(report.OpenCalls))
			e.Counters["purge_met_busy_run"] += uint64(len(report.BusyCalls))
			isComplete, next.Calls = isComplete && len(report.OpenCalls)+len(report.BusyCalls) == 0, append(next.Calls, report.Calls...)
			return err
		}
		if e.applyToCallees(purge); !e.isReplicated {
			isPurged := e.retryRequest(func(ctx context.Context, process *cluster.Process) error { return purge(ctx, process.Kernel) }) == nil
			isComplete = isComplete && isPurged
		}
		request = next
	}
	return isComplete
}

func (e *erasure) checkFiles(keyCount int) error {
	for _, instance := range e.Instances {
		for key := 0; key < keyCount; key += 2 {
			var lastName string
			if instance.Disk.HasBytes([]byte(formatCustomerName(key)), func(name string) bool {
				lastName = name
				return true
			}) {
				return fmt.Errorf("file %s of %s has the name of the purged customer with key %d", lastName, instance.Name, key)
			}
		}
	}
	return nil
}
