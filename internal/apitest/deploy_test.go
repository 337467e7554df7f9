package apitest_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// load makes calls with the requests 0, 1, 2 and so on, until it is stopped.
type load struct {
	t         *testing.T
	caller    *kerneltest.Node
	method    intMethod
	ids       []callkernel.CallID
	callCount atomic.Int32
	stop      func()
}

func startLoad(t *testing.T, caller *kerneltest.Node, method intMethod, hasRoutingKeys bool) *load {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	l := &load{t: t, caller: caller, method: method, stop: func() { cancel(); group.Wait() }}
	t.Cleanup(l.stop)
	group.Go(func() {
		for request := 0; ctx.Err() == nil; request++ {
			var options []callkernel.CallOption
			if hasRoutingKeys {
				options = append(options, callkernel.WithRoutingKey(strconv.Itoa(request)))
			}
			id, err := kerneltest.TryCall(caller, method, request, options...)
			if !assert.NoError(t, err) {
				return
			}
			l.ids = append(l.ids, id)
			l.callCount.Add(1)
			time.Sleep(time.Millisecond)
		}
	})
	return l
}

func (l *load) waitForMoreCalls() {
	expected := l.callCount.Load() + 20
	kerneltest.WaitUntil(l.t, "20 more calls", func() bool { return l.callCount.Load() >= expected })
}

// requireExactlyOnce stops the load, and checks that each call is done and has one effect of kind.
func (l *load) requireExactlyOnce(kind string) {
	l.t.Helper()
	l.stop()
	requireAllDone(l.t, l.caller, l.method, l.ids)
	require.Equal(l.t, makeRange(len(l.ids)), mergeEffects(l.t, l.caller.Cluster.Nodes, kind))
}

// workBriefly marks the error of its context as permanent, as careless handlers do.
func workBriefly(ctx context.Context, _ *callkernel.Run, _ int) error {
	select {
	case <-time.After(rand.N(30 * time.Millisecond)):
		return nil
	case <-ctx.Done():
		return callkernel.Permanent(ctx.Err())
	}
}

func TestShutdownUnderLoadNeverCancelsOrFails(t *testing.T) {
	caller, callees := startShardedService(t, handleLong(charge, workBriefly))
	charges := startLoad(t, caller, charge, true)
	for _, callee := range slices.Repeat(callees, 2) {
		charges.waitForMoreCalls()
		callee.Restart()
	}
	charges.stop()
	caller.Restart()
	charges.requireExactlyOnce("charge")
}

func TestRollingDeployOfNewMethodFailsNoCall(t *testing.T) {
	t.Parallel()
	for name, hasRoutingKeys := range map[string]bool{"keyed": true, "unkeyed": false} {
		t.Run(name, func(t *testing.T) {
			caller, callees := startShardedService(t, handleCharge)
			charges, refunds := startLoad(t, caller, charge, hasRoutingKeys), startLoad(t, caller, refund, hasRoutingKeys)
			for _, callee := range callees {
				refunds.waitForMoreCalls()
				callee.Stop()
				startNode(callee, handleCharge, handleRefund)
			}
			refunds.requireExactlyOnce("refund")
			charges.requireExactlyOnce("charge")
		})
	}
}

func TestRollbackOfDeployKeepsAcceptedCalls(t *testing.T) {
	_, caller, callee := startPair(t, handleRefund, handleLong(charge, newLatch().blockAttempt))
	ids := callRange(caller, charge, 2)
	for _, id := range ids {
		caller.WaitForState(id, callkernel.StateRunning)
	}
	callee.Stop()
	startNode(callee, handleRefund)
	completeCall(t, caller, refund, 1)
	require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(ids[1])))

	callee.Stop()
	startNode(callee, handleLong(charge, workBriefly))
	requireDone(t, caller, charge, ids[0], 0)
	require.Equal(t, []int{0}, listEffects(t, callee, "charge"))
}

func TestUnknownMethodFailsAfterRejectionTimeout(t *testing.T) {
	ctx, caller, _ := startPair(t)
	id := kerneltest.Call(caller, charge, 1)
	status := caller.WaitForStatus(id, hasError)
	require.ErrorIs(t, status.Err, callkernel.ErrUnknownMethod)
	require.Equal(t, callkernel.StatePending, status.State)

	clock := installClock(caller)
	caller.Restart()
	clock.elapsed.Add(int64(16 * time.Minute))
	_, err := charge.Wait(ctx, caller.Kernel, id)
	require.ErrorIs(t, err, callkernel.ErrUnknownMethod)
	require.ErrorContains(t, err, "payments.charge")
}

func TestDirectoryReloadAndDrainAddAndRemoveInstanceUnderLoad(t *testing.T) {
	ctx, caller, oldCallee := newPair(t)
	path := filepath.Join(t.TempDir(), "directory.yaml")
	writeDirectory := func(callees ...*kerneltest.Node) {
		text := fmt.Sprintf("services: [{name: payments, replicas: 1}]\ninstances:\n- {name: booking-1, service: booking, address: %q}\n", caller.Address)
		for _, callee := range callees {
			text += fmt.Sprintf("- {name: %s, service: payments, address: %q}\n", callee.Config.Instance, callee.Address)
		}
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	}
	writeDirectory(oldCallee)
	directory, err := callkernel.LoadDirectory(path)
	require.NoError(t, err)
	newCallee := caller.Cluster.AddNode("payments-2")
	caller.Config.Directory, oldCallee.Config.Directory, newCallee.Config.Directory = directory, directory, directory
	startNode(oldCallee, handleLong(charge, workBriefly))
	startNode(caller)
	charges := startLoad(t, caller, charge, false)
	charges.waitForMoreCalls()

	writeDirectory(oldCallee, newCallee)
	require.NoError(t, directory.Reload())
	startNode(newCallee, handleLong(charge, workBriefly))
	kerneltest.WaitUntil(t, "effect at payments-2", func() bool { return len(listEffects(t, newCallee, "charge")) > 0 })

	require.ErrorIs(t, oldCallee.Kernel.Drain(ctx), callkernel.ErrInvalidArgument)
	require.NoError(t, newCallee.Kernel.Drain(ctx))
	removedEffects := listEffects(t, newCallee, "charge")
	newCallee.Stop()
	charges.waitForMoreCalls()
	writeDirectory(oldCallee)
	require.NoError(t, directory.Reload())
	charges.waitForMoreCalls()

	charges.stop()
	requireAllDone(t, caller, charge, charges.ids)
	require.ElementsMatch(t, makeRange(len(charges.ids)), append(removedEffects, listEffects(t, oldCallee, "charge")...))
}

func TestDrainWaitsForRunsAndLastsUntilCancelled(t *testing.T) {
	blocker := newLatch()
	ctx, caller, callee := startPair(t, handleLong(charge, blocker.blockAttempt))
	kerneltest.Call(caller, charge, 1)
	receiveValue(t, blocker.arrivals)
	kerneltest.WaitUntil(t, "Drain error that names the open run", func() bool {
		drainCtx, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
		defer cancel()
		err := callee.Kernel.Drain(drainCtx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		return strings.Contains(err.Error(), "run")
	})
	callee.Restart()
	require.True(t, callee.GetStats().Draining)

	id := kerneltest.Call(caller, charge, 2)
	blocker.release()
	require.NoError(t, callee.Kernel.Drain(ctx))
	require.Equal(t, []int{1}, listEffects(t, callee, "charge"))
	require.Equal(t, []int{1}, listEffects(t, caller, "done"))

	require.NoError(t, callee.Kernel.CancelDrain(ctx))
	requireDone(t, caller, charge, id, 2)
}
