package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

type capacityError struct{ FreeTons int }

func (e *capacityError) Error() string { return strconv.Itoa(e.FreeTons) + " tons are free" }

// newFallbackStep books rail as a step that fails failureCount times, and road if shouldFallBack accepts the error.
func newFallbackStep(railErr error, failureCount int32, railCount *atomic.Int32, shouldFallBack func(error) bool) step {
	return func(ctx context.Context, run *callkernel.Run) (err error) {
		for range failureCount {
			if _, err = callkernel.Do(ctx, run, "rail", func(context.Context) (bool, error) {
				if railCount.Add(1) <= failureCount {
					return false, callkernel.Permanent(fmt.Errorf("book rail: %w", railErr))
				}
				return true, nil
			}); err == nil || !shouldFallBack(err) {
				return err
			}
		}
		return newChildStep(charge, "road", 2)(ctx, run)
	}
}

func TestErrorThatHandlerContinuedPastIsReplayed(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		err            error
		failureCount   int32
		shouldFallBack func(error) bool
	}{
		"sentinel": {errTransient, 1, func(err error) bool { return errors.Is(err, errTransient) && !errors.Is(err, net.ErrClosed) }},
		"code": {errDeclined, 1, func(err error) bool {
			return errors.Is(err, errDeclined) && callkernel.GetCode(err) == "declined"
		}},
		"loop": {errTransient, 3, func(error) bool { return true }},
		"type": {&capacityError{3}, 1, func(err error) bool {
			capacity, ok := errors.AsType[*capacityError](err)
			return ok && capacity.FreeTons == 3
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var railCount atomic.Int32
			fallback := newFallbackStep(test.err, test.failureCount, &railCount, test.shouldFallBack)
			open := startOpenRun(t, fallback)
			open.restartWith(fallback)
			open.requireDone(t, 2)
			require.Equal(t, test.failureCount, railCount.Load())
		})
	}
}

func TestErrorIsReplayedIfFallbackIsNoStep(t *testing.T) {
	var railCount atomic.Int32
	bookRail := func(ctx context.Context, run *callkernel.Run) error {
		_, _ = callkernel.Do(ctx, run, "rail", func(context.Context) (int32, error) { return railCount.Add(1), callkernel.Permanent(errDeclined) })
		return nil
	}
	open := startOpenRun(t, bookRail)
	open.restartWith(bookRail)
	open.requireDone(t)
	require.EqualValues(t, 1, railCount.Load())
}

func TestReplayedErrorThatHandlerDoesNotRecognizeSuspendsRun(t *testing.T) {
	var railCount atomic.Int32
	fallback := newFallbackStep(&net.DNSError{IsTimeout: true}, 1, &railCount, func(err error) bool {
		_, ok := errors.AsType[net.Error](err)
		return ok
	})
	open := startOpenRun(t, fallback)
	open.restartWith(fallback)
	open.requireSuspended(t, "errors.Is")
	require.EqualValues(t, 1, railCount.Load())
}

func TestTimeoutOfChildWaitIsReplayed(t *testing.T) {
	timeoutCounts := make(chan int, 2)
	waitBriefly := func(ctx context.Context, run *callkernel.Run) error {
		child, err := charge.CallChild(ctx, run, "rail", 1, callkernel.WithDetached())
		if err != nil {
			return err
		}
		deadline := time.Now().Add(kerneltest.Timeout)
		if run.Info().Attempt == 1 {
			deadline = time.Now()
		}
		waitCtx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		timeoutCount := 0
		if _, err := child.Wait(waitCtx); errors.Is(err, context.DeadlineExceeded) {
			timeoutCount++
		}
		timeoutCounts <- timeoutCount
		return nil
	}
	open := startOpenRun(t, waitBriefly)
	open.restartWith(waitBriefly)
	require.Equal(t, []int{1, 1}, []int{receiveValue(t, timeoutCounts), receiveValue(t, timeoutCounts)})
}

func TestRetriedStepPrecedesLaterStepsAlsoAfterRestart(t *testing.T) {
	var executionCounts [3]atomic.Int32
	blocker := newLatch()
	sendAll := handleSteps(func(ctx context.Context, run *callkernel.Run) (joined error) {
		if run.Info().Attempt == 2 {
			return blocker.blockAttempt(ctx, run, 0)
		}
		for index := range executionCounts {
			_, err := callkernel.Do(ctx, run, strconv.Itoa(index), func(context.Context) (int, error) {
				if executionCounts[index].Add(1) == 1 && index == 0 {
					return 0, errTransient
				}
				return index, nil
			})
			joined = errors.Join(joined, err)
		}
		return joined
	})
	_, parent, callee := newPair(t)
	startNode(callee)
	startNode(parent, sendAll)
	id := kerneltest.Call(parent, book, 1)
	receiveValue(t, blocker.arrivals)
	parent.Restart()
	requireDone(t, parent, book, id, 1)
	require.Equal(t, []int32{2, 1, 1}, []int32{executionCounts[0].Load(), executionCounts[1].Load(), executionCounts[2].Load()})
}

func TestNewStepResetsRetryCount(t *testing.T) {
	var hasFailed [10]atomic.Bool
	_, node := startSingleNode(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
		for index := range hasFailed {
			if _, err := callkernel.Do(ctx, run, strconv.Itoa(index), func(context.Context) (int, error) {
				if !hasFailed[index].Swap(true) {
					return 0, errTransient
				}
				return index, nil
			}); err != nil {
				return err
			}
		}
		return nil
	}, quickRetries))
	require.Equal(t, 11, node.GetStatus(completeCall(t, node, charge, 1)).Attempt)
}
