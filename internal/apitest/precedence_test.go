package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// bulkCallCount exceeds what flow control sends to a callee whose handler is blocked.
const bulkCallCount = 1500

// serialHandler starts one attempt at a time, each of which returns when the test lets it.
type serialHandler struct{ started chan int }

func (h serialHandler) register(k *callkernel.Kernel) {
	handleLong(charge, func(ctx context.Context, _ *callkernel.Run, request int) error {
		select {
		case h.started <- request:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}, callkernel.WithConcurrencyLimit(1))(k)
}

func (h serialHandler) takeStarts(t *testing.T, count int) (requests []int) {
	for range count {
		requests = append(requests, receiveValue(t, h.started))
	}
	return requests
}

// The requests of the calls that overtake a backlog. Their common prefix occurs in no other run.
const (
	overtakingPrefix                                  = "-7000000"
	otherTenantRequest, defaultRequest, urgentRequest = -70000001, -70000002, -70000003
)

func waitUntilRunsAreQueued(t *testing.T, callee *kerneltest.Node) {
	t.Helper()
	kerneltest.WaitUntil(t, "runs are queued", func() bool { return getMethodStats(callee, charge.String()).OpenRuns > 10 })
}

func TestUrgentCallAndOtherTenantsOvertakeABacklog(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			handler := serialHandler{started: make(chan int)}
			_, caller, callee := startPair(t, handler.register)
			bulk := callkernel.WithFairnessKey("bulk")
			callRange(caller, charge, bulkCallCount, bulk)
			waitUntilRunsAreQueued(t, callee)
			if restarts { // The next calls then wait in the backlog, and are found on disk.
				callee.Stop()
				kerneltest.WaitUntil(t, "the caller is disconnected", func() bool { return !getPeerStats(caller, callee).Connected })
			}
			kerneltest.Call(caller, charge, otherTenantRequest, callkernel.WithFairnessKey("other"))
			kerneltest.Call(caller, charge, defaultRequest)
			kerneltest.Call(caller, charge, urgentRequest, bulk, callkernel.WithPriority(1))
			if restarts {
				caller.Restart()
				callee.Start()
			}
			kerneltest.WaitUntil(t, "the callee has the three calls", func() bool {
				return callee.QueryInt("SELECT count(*) FROM callkernel_records WHERE instr(body, CAST(? AS BLOB))", overtakingPrefix) == 3
			})
			requests := handler.takeStarts(t, 5)
			require.Contains(t, requests[:2], urgentRequest, "one call can have started before")
			require.Subset(t, requests, []int{otherTenantRequest, defaultRequest})
		})
	}
}

func TestTenantsShareTheStartsOfABacklog(t *testing.T) {
	handler := serialHandler{started: make(chan int)}
	_, caller, _ := startPair(t, handler.register)
	const tenantCount, callsPerTenant = 100, 20
	caller.Update(func(ctx context.Context, tx *callkernel.Tx) (err error) {
		for index := 0; index < tenantCount*callsPerTenant && err == nil; index++ {
			_, err = charge.Call(ctx, tx, index/callsPerTenant, callkernel.WithFairnessKey(fmt.Sprint(index/callsPerTenant)))
		}
		return err
	})
	tenants := handler.takeStarts(t, 5*tenantCount)
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(tenants))), tenantCount)
}

func TestLowPriorityCallsAreCancelledAndExpireBehindABacklog(t *testing.T) {
	_, caller, callee := startPair(t, serialHandler{}.register)
	low := callkernel.WithPriority(-5)
	callRange(caller, charge, bulkCallCount)
	waitUntilRunsAreQueued(t, callee)
	ids := callRange(caller, charge, 100, low, callkernel.WithFairnessKey("cancelled"))
	expiring := callRange(caller, charge, 100, low, callkernel.WithTimeout(1))
	for _, id := range []callkernel.CallID{ids[0], ids[99]} {
		require.Equal(t, stoppedOutcome, caller.WaitCancel(caller.Cancel(id)))
	}
	require.ErrorIs(t, caller.WaitForState(expiring[99], callkernel.StateCancelled).Err, callkernel.ErrDeadlineExceeded)
}

func TestPriorityKeepsTheOrderOfAnOrderingKey(t *testing.T) {
	handler := serialHandler{started: make(chan int)}
	_, caller, _ := startPair(t, handler.register)
	for priority := range 5 {
		kerneltest.Call(caller, charge, priority, callkernel.WithOrderingKey("account"), callkernel.WithPriority(priority))
	}
	require.Equal(t, makeRange(5), handler.takeStarts(t, 5))
}

func TestChildrenAndRedrivesKeepThePrecedence(t *testing.T) {
	precedences := make(chan string, 10)
	ctx, node := startSingleNode(t, handleLong(refund, func(_ context.Context, run *callkernel.Run, _ int) error {
		precedences <- fmt.Sprint(run.Info().Priority, " ", run.Info().FairnessKey)
		return nil
	}), handleLong(charge, func(ctx context.Context, run *callkernel.Run, request int) (err error) {
		if request < 0 {
			precedences <- fmt.Sprint(run.Info().Priority, " ", run.Info().FairnessKey)
			return callkernel.Permanent(errors.New("declined"))
		}
		for index, option := range []callkernel.CallOption{{}, callkernel.WithPriority(0), callkernel.WithFairnessKey("own")} {
			if err == nil {
				_, err = refund.RunChild(ctx, run, fmt.Sprint(index), 0, option)
			}
		}
		return err
	}))
	options := []callkernel.CallOption{callkernel.WithPriority(3), callkernel.WithFairnessKey("tenant")}
	completeCall(t, node, charge, 1, options...)
	failed := kerneltest.Call(node, charge, -1, options...)
	node.WaitForState(failed, callkernel.StateFailed)
	node.Update(func(_ context.Context, tx *callkernel.Tx) error {
		_, err := tx.Redrive(ctx, failed, callkernel.RedriveOptions{})
		return err
	})
	for _, expected := range []string{"3 tenant", "0 tenant", "3 own", "3 tenant", "3 tenant"} {
		require.Equal(t, expected, receiveValue(t, precedences))
	}
}

func TestInvalidPrecedenceIsRefused(t *testing.T) {
	_, node := startSingleNode(t, handleCharge)
	for _, option := range []callkernel.CallOption{
		callkernel.WithPriority(101), callkernel.WithPriority(-101), callkernel.WithFairnessKey(""), callkernel.WithFairnessKey(strings.Repeat("k", 1025)),
	} {
		_, err := kerneltest.TryCall(node, charge, 1, option)
		require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
	}
}
