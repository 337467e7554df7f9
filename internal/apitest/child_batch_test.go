package apitest_test

import (
	"context"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// buildChildCalls returns count calls, each with its index as its name and its request.
func buildChildCalls(count int) (calls []callkernel.ChildCall[int]) {
	for index := range count {
		calls = append(calls, callkernel.ChildCall[int]{Name: strconv.Itoa(index), Request: index})
	}
	return calls
}

func waitForChildren(ctx context.Context, t *testing.T, children []*callkernel.Child[int]) error {
	for index, child := range children {
		response, err := child.Wait(ctx)
		if err != nil {
			return err
		}
		assert.Equal(t, 2*index, response, "response of child %s", child.ID())
	}
	return nil
}

func TestCallChildrenSharesCommits(t *testing.T) {
	const childCount = 300
	_, parent, callee := newPair(t)
	created := make(chan []*callkernel.Child[int], 1)
	startNode(parent, handleLong(book, func(ctx context.Context, run *callkernel.Run, _ int) error {
		children, err := charge.CallChildren(ctx, run, buildChildCalls(childCount)...)
		if created <- children; err != nil {
			return err
		}
		return waitForChildren(ctx, t, children)
	}))
	id := kerneltest.Call(parent, book, 1)
	creationTimes := map[int64]bool{} // The calls of one transaction have the same time.
	for _, child := range receiveValue(t, created) {
		status, err := parent.Kernel.GetStatus(t.Context(), child.ID())
		require.NoError(t, err)
		creationTimes[status.CreatedAt.UnixNano()] = true
	}
	require.LessOrEqual(t, len(creationTimes), 3)

	startNode(callee, handleCharge)
	requireDone(t, parent, book, id, 1)
	require.ElementsMatch(t, makeRange(childCount), listEffects(t, callee, "charge"))
}

func TestCallChildrenSurvivesRollbacks(t *testing.T) {
	const childCount = 5
	_, parent, callee := newPair(t)
	var batchCount atomic.Int64
	parent.Environment.ShouldRollBack = func() bool { return batchCount.Add(1)%2 == 1 }
	startNode(callee, handleCharge)
	startNode(parent, handleLong(book, func(ctx context.Context, run *callkernel.Run, _ int) error {
		children, err := charge.CallChildren(ctx, run, buildChildCalls(childCount)...)
		if assert.Len(t, children, childCount); err != nil {
			return err
		}
		return waitForChildren(ctx, t, children)
	}))
	requireDone(t, parent, book, kerneltest.Call(parent, book, 1), 1)
	require.ElementsMatch(t, makeRange(childCount), listEffects(t, callee, "charge"))
}

func TestCallChildrenContinuesEarlierAttempt(t *testing.T) {
	const childCount = 200
	blocker := newLatch()
	parent, callee := startParent(t, handleCharge, func(ctx context.Context, run *callkernel.Run, request int) error {
		calls := buildChildCalls(childCount)
		if run.Info().Attempt == 1 {
			if _, err := charge.CallChild(ctx, run, calls[150].Name, calls[150].Request); err != nil {
				return err
			}
			if _, err := charge.CallChildren(ctx, run, calls[:10]...); err != nil {
				return err
			}
			return blocker.blockAttempt(ctx, run, request)
		}
		calls[3].Request, calls[150].Request = -1, -1
		children, err := charge.CallChildren(ctx, run, calls...)
		if err != nil {
			return err
		}
		return waitForChildren(ctx, t, children)
	})
	id := kerneltest.Call(parent, book, 1)
	receiveValue(t, blocker.arrivals)
	parent.Restart()
	requireDone(t, parent, book, id, 1)
	require.ElementsMatch(t, makeRange(childCount), listEffects(t, callee, "charge"))
}

func TestCallChildrenStopsAtFirstError(t *testing.T) {
	const validCount = 3
	for name, invalid := range map[string]callkernel.ChildCall[int]{
		"name of the same batch":  {Name: "1"},
		"name of an earlier step": {Name: "earlier"},
		"empty name":              {},
		"idempotency key":         {Name: "keyed", Options: []callkernel.CallOption{callkernel.WithIdempotencyKey("key")}},
		"invalid label":           {Name: "labelled", Options: []callkernel.CallOption{callkernel.WithLabel("", "value")}},
	} {
		t.Run(name, func(t *testing.T) {
			parent, callee := startParent(t, handleCharge, func(ctx context.Context, run *callkernel.Run, _ int) error {
				if err := run.Sleep(ctx, "earlier", 0); err != nil {
					return err
				}
				calls := append(buildChildCalls(validCount), invalid, callkernel.ChildCall[int]{Name: "last", Request: -1})
				children, err := charge.CallChildren(ctx, run, calls...)
				assert.Len(t, children, validCount)
				assert.NoError(t, waitForChildren(ctx, t, children))
				return err
			})
			status := parent.WaitForState(kerneltest.Call(parent, book, 1), callkernel.StateFailed)
			require.ErrorContains(t, status.Err, "invalid_argument")
			require.Equal(t, 1, status.Attempt)
			require.NoError(t, parent.Kernel.DrainAndAbandonFailedCalls(parent.Cluster.Context))
			require.ElementsMatch(t, makeRange(validCount), listEffects(t, callee, "charge"))
			require.ElementsMatch(t, makeRange(validCount), listEffects(t, callee, "refund"))
		})
	}
}

func TestCallChildrenRetriesAfterFullBacklog(t *testing.T) {
	const childCount = 12
	_, parent, callee := newPair(t)
	parent.Config.MaxBacklogCalls = childCount - 2
	blocker := newLatch()
	startNode(parent, handleLong(book, func(ctx context.Context, run *callkernel.Run, request int) error {
		if run.Info().Attempt > 1 {
			if err := blocker.blockAttempt(ctx, run, request); err != nil {
				return err
			}
		}
		children, err := charge.CallChildren(ctx, run, buildChildCalls(childCount)...)
		if err != nil {
			return err
		}
		return waitForChildren(ctx, t, children)
	}))
	id := kerneltest.Call(parent, book, 1)
	receiveValue(t, blocker.arrivals)
	startNode(callee, handleCharge)
	blocker.release()
	requireDone(t, parent, book, id, 1)
	require.ElementsMatch(t, makeRange(childCount), listEffects(t, callee, "charge"))
}
