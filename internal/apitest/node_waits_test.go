package apitest_test

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// findPrefixedKey returns a key of shard that starts with prefix.
func findPrefixedKey(prefix string, shard int) string {
	for index := 0; ; index++ {
		key := prefix + strconv.Itoa(index)
		if callkernel.GetShard(key) == shard {
			return key
		}
	}
}

// startWaitingNode starts a node with two instances, of which the first has shard 0 and the second the last one. Its handler of charge runs work.
func startWaitingNode(
	t *testing.T, work func(context.Context, *callkernel.Node, int) error, options ...callkernel.HandlerOption,
) (context.Context, *callkernel.Node) {
	s, opened := newNodeService(t, 1, callkernel.Service{Instances: 2, Keyed: true}), make(chan struct{})
	s.configs[0].Setup = func(_ context.Context, k *callkernel.Kernel) error {
		charge.Handle(k, func(ctx context.Context, _ *callkernel.Run, request int) (intCommit, error) {
			<-opened
			return func(context.Context, *callkernel.Tx) (int, error) { return request, nil }, callkernel.Permanent(work(ctx, s.nodes[0], request))
		}, options...)
		return nil
	}
	defer close(opened)
	return s.ctx, s.startNode(0)
}

func TestWaitThroughNodeReleasesConcurrencySlot(t *testing.T) {
	t.Parallel()
	for _, keyShard := range []int{0, 1023} {
		t.Run(fmt.Sprint("key in shard ", keyShard), func(t *testing.T) {
			ctx, node := startWaitingNode(t, func(ctx context.Context, node *callkernel.Node, request int) (err error) {
				if request == 1 {
					_, err = charge.SubmitAndWait(ctx, node, findPrefixedKey("inner", keyShard), 2, findRoutingKey(0))
				}
				return err
			}, callkernel.WithConcurrencyLimit(1))
			_, err := charge.SubmitAndWait(ctx, node, "outer", 1, findRoutingKey(0))
			require.NoError(t, err)
		})
	}
}

func TestOrderingCycleThroughNodeFailsWithDeadlock(t *testing.T) {
	t.Parallel()
	ordered := callkernel.WithOrderingKey("a")
	for name, wait := range map[string]func(context.Context, *callkernel.Node, callkernel.CallID) error{
		"WaitAt": func(ctx context.Context, node *callkernel.Node, id callkernel.CallID) error {
			_, err := charge.WaitAt(ctx, node, id)
			return err
		},
		"WatchStatus": func(ctx context.Context, node *callkernel.Node, id callkernel.CallID) (callErr error) {
			for status, err := range node.WatchStatus(ctx, id) {
				callErr = cmp.Or(err, status.Err)
			}
			return callErr
		},
	} {
		for _, runShard := range []int{0, 1023} {
			t.Run(fmt.Sprint(name, " in shard ", runShard), func(t *testing.T) {
				ctx, node := startWaitingNode(t, func(ctx context.Context, node *callkernel.Node, _ int) error {
					id, err := charge.Submit(ctx, node, findPrefixedKey("inner", 0), 2, ordered, findRoutingKey(runShard))
					if err != nil {
						return err
					}
					return wait(ctx, node, id)
				})
				_, err := charge.SubmitAndWait(ctx, node, findPrefixedKey("outer", 0), 1, ordered, findRoutingKey(runShard))
				require.ErrorIs(t, err, callkernel.ErrDeadlock)
			})
		}
	}
}

// The awaited call ends only once the other attempts have blocked on the lock, so they would have taken a released slot.
func TestHandlerHoldsLockAcrossWaitThroughNode(t *testing.T) {
	const concurrencyLimit, callCount = 4, 8
	s, opened, allSubmitted := newNodeService(t, 1, callkernel.Service{Instances: 1}), make(chan struct{}), make(chan struct{})
	semaphore, refundBlocker := make(chan struct{}, 1), newLatch()
	s.configs[0].Setup = func(_ context.Context, k *callkernel.Kernel) error {
		refund.Handle(k, func(ctx context.Context, run *callkernel.Run, request int) (intCommit, error) {
			return func(context.Context, *callkernel.Tx) (int, error) { return request, nil }, refundBlocker.blockAttempt(ctx, run, request)
		})
		charge.Handle(k, func(ctx context.Context, _ *callkernel.Run, request int) (intCommit, error) {
			<-opened
			select {
			case semaphore <- struct{}{}:
				defer func() { <-semaphore }()
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			<-allSubmitted
			_, err := refund.SubmitAndWait(ctx, s.nodes[0], fmt.Sprint("refund-", request), request)
			return func(context.Context, *callkernel.Tx) (int, error) { return request, nil }, err
		}, callkernel.WithConcurrencyLimit(concurrencyLimit))
		return nil
	}
	node, ids := s.startNode(0), make([]callkernel.CallID, callCount)
	close(opened)
	for index := range ids {
		var err error
		ids[index], err = charge.Submit(s.ctx, node, fmt.Sprint("charge-", index), index)
		assert.NoError(t, err)
	}
	close(allSubmitted)
	receiveValue(t, refundBlocker.arrivals)
	refundBlocker.release()
	for _, id := range ids {
		_, err := charge.WaitAt(s.ctx, node, id)
		require.NoError(t, err)
	}
}

// The wait does not show that its call needs the method.
func TestOnlySlotIsReleasedForAwaitedCallAfterTimeout(t *testing.T) {
	ctx, node := startWaitingNode(t, func(ctx context.Context, node *callkernel.Node, request int) error {
		if request == 0 {
			return nil
		}
		id, err := charge.Submit(ctx, node, fmt.Sprint("inner-", request), request-1, findRoutingKey(0))
		for _, watchErr := range node.WatchStatus(ctx, id) {
			err = cmp.Or(err, watchErr)
		}
		return err
	}, callkernel.WithConcurrencyLimit(1))
	_, err := charge.SubmitAndWait(ctx, node, "outer", 40, findRoutingKey(0)) // A timeout for each would exceed that of ctx.
	require.NoError(t, err)
}

func TestWaitsThroughNodeLeaveSlotsForAwaitedCalls(t *testing.T) {
	const callCount = 40
	ctx, node := startWaitingNode(t, func(ctx context.Context, node *callkernel.Node, request int) (err error) {
		if request < callCount {
			_, err = charge.SubmitAndWait(ctx, node, fmt.Sprint("inner-", request), callCount, findRoutingKey(0))
		}
		return err
	}, callkernel.WithConcurrencyLimit(8))
	results := make(chan error, callCount)
	for request := range callCount {
		go func() {
			_, err := charge.SubmitAndWait(ctx, node, fmt.Sprint("outer-", request), request, findRoutingKey(0))
			results <- err
		}()
	}
	for range callCount {
		require.NoError(t, <-results)
	}
}
