package apitest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var echo = callkernel.NewMethod[[]byte, []byte]("payments", "echo", callkernel.WithCodec(callkernel.BytesCodec{}))

// handleEcho responds with count copies of the request.
func handleEcho(count int) registration {
	return func(k *callkernel.Kernel) {
		echo.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request []byte) ([]byte, error) {
			return bytes.Repeat(request, count), insertEffect(ctx, tx, "echo", len(request))
		})
	}
}

func TestEachCallHasOneEffectAndOneResult(t *testing.T) {
	_, caller, callee := startPair(t, handleCharge)
	requireAllDone(t, caller, charge, callRange(caller, charge, 300))
	require.ElementsMatch(t, makeRange(300), listEffects(t, callee, "charge"))
	require.ElementsMatch(t, makeRange(300), listEffects(t, caller, "done"), "OnResult commits with the final state")
	require.Equal(t, callkernel.FinalCounts{Done: 300}, getMethodStats(caller, "payments.charge").CallsFinished)
	require.Equal(t, callkernel.FinalCounts{Done: 300}, getMethodStats(callee, "payments.charge").RunsFinished)
}

func TestCallWaitsForCalleeAcrossRestarts(t *testing.T) {
	ctx, caller, callee := newPair(t)
	startNode(caller)
	id := kerneltest.Call(caller, charge, 1)
	waitCtx, cancel := context.WithTimeout(ctx, 5*time.Millisecond)
	defer cancel()
	_, err := charge.Wait(waitCtx, caller.Kernel, id)
	require.ErrorIs(t, err, context.DeadlineExceeded)

	caller.Restart()
	startNode(callee, handleCharge)
	requireDone(t, caller, charge, id, 1)
	callee.Stop()
	caller.Restart()
	requireDone(t, caller, charge, id, 1)
}

func TestErrorCodeAndMessageSurviveWireAndRestart(t *testing.T) {
	ctx, caller, callee := startPair(t, func(k *callkernel.Kernel) {
		charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
			assert.NoError(t, insertEffect(ctx, tx, "charge", request))
			return 0, callkernel.Permanent(errDeclined)
		})
	})
	id := kerneltest.Call(caller, charge, 1)
	require.Equal(t, 1, caller.WaitForState(id, callkernel.StateFailed).Attempt)
	caller.Restart()

	_, err := charge.Wait(ctx, caller.Kernel, id)
	require.ErrorIs(t, err, errDeclined)
	require.EqualError(t, err, "declined: the card was declined")
	require.Equal(t, callkernel.Code("declined"), callkernel.GetCode(err))
	require.Empty(t, listEffects(t, callee, "charge"))
	require.Equal(t, []int{1}, listEffects(t, caller, "failed"))
}

func TestOversizedErrorStillFailsItsCall(t *testing.T) {
	handlerErrors := []error{
		errors.New(strings.Repeat("é", 100_000)),
		errors.New("invalid UTF-8: \xff"),
		callkernel.NewError(callkernel.Code(strings.Repeat("c", 1000)), "long code"),
		callkernel.NewError("", "empty code"),
	}
	_, caller, _ := startPair(t, handleLong(charge, func(_ context.Context, _ *callkernel.Run, request int) error {
		return callkernel.Permanent(handlerErrors[request])
	}))
	callRange(caller, charge, len(handlerErrors))
	waitForEffects(t, caller, "failed", 0, 1, 2, 3)
}

func TestCallRejectsInvalidMethodAndRequest(t *testing.T) {
	_, node := startSingleNode(t)
	_, err := kerneltest.TryCall(node, book, 1)
	require.ErrorIs(t, err, callkernel.ErrUnknownService)
	require.ErrorContains(t, err, "booking")
	_, err = kerneltest.TryCall(node, callkernel.NewMethod[int, int]("", "charge"), 1)
	require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
	_, err = kerneltest.TryCall(node, callkernel.NewMethod[float64, int]("payments", "charge"), math.NaN())
	require.ErrorIs(t, err, callkernel.ErrInvalidPayload)
	_, err = kerneltest.TryCall(node, callkernel.NewMethod[int, int]("payments", "charge", callkernel.WithCodec(callkernel.BytesCodec{})), 1)
	require.ErrorIs(t, err, callkernel.ErrInvalidPayload)
}

func TestPayloadsUpToTheLimitRoundTrip(t *testing.T) {
	_, caller, _ := startPair(t, handleEcho(1))
	for _, size := range []int{0, 1, 1024, 1025, 4 << 20} {
		request := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(request)
		response, err := kerneltest.CallAndWait(caller, echo, request)
		require.NoError(t, err)
		require.True(t, bytes.Equal(request, response), "response differs at size %d", size)
	}
	_, err := kerneltest.TryCall(caller, echo, make([]byte, 4<<20+1))
	require.ErrorIs(t, err, callkernel.ErrPayloadTooLarge)
}

func TestPayloadOverCalleeLimitFailsWithoutEffect(t *testing.T) {
	_, caller, callee := newPair(t)
	callee.Config.MaxPayloadBytes = 1000
	startNode(callee, handleEcho(2))
	startNode(caller)
	for name, size := range map[string]int{"request": 1001, "response": 501} {
		_, err := kerneltest.CallAndWait(caller, echo, make([]byte, size))
		require.ErrorIs(t, err, callkernel.ErrPayloadTooLarge, name)
	}
	require.Empty(t, listEffects(t, callee, "echo"))
}

func TestUndecodableRequestFailsAfterRejectionTimeout(t *testing.T) {
	ctx, caller, callee := startPair(t, handleCharge)
	textCharge := callkernel.NewMethod[string, int]("payments", "charge")
	caller.Stop()
	startNode(caller)
	id := kerneltest.Call(caller, textCharge, "ten")
	status := caller.WaitForStatus(id, hasError)
	require.ErrorIs(t, status.Err, callkernel.ErrInvalidPayload)
	require.Equal(t, callkernel.StatePending, status.State)

	clock := installClock(caller)
	caller.Restart()
	clock.elapsed.Add(int64(16 * time.Minute))
	_, err := textCharge.Wait(ctx, caller.Kernel, id)
	require.ErrorIs(t, err, callkernel.ErrInvalidPayload)
	require.Empty(t, listEffects(t, callee, "charge"))
}

func TestUndecodableResponseIsKept(t *testing.T) {
	ctx, caller, _ := startPair(t, handleCharge)
	id := kerneltest.Call(caller, charge, 1)
	_, err := callkernel.NewMethod[int, string]("payments", "charge").Wait(ctx, caller.Kernel, id)
	require.ErrorIs(t, err, callkernel.ErrInvalidPayload)
	requireDone(t, caller, charge, id, 1)
}

func TestWaitRejectsCallOfAnotherMethod(t *testing.T) {
	ctx, node := startSingleNode(t)
	_, err := refund.Wait(ctx, node.Kernel, kerneltest.Call(node, charge, 1, callkernel.WithDelay(time.Hour)))
	require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
}

func TestGetResultReadsCallByStoredID(t *testing.T) {
	ctx, caller, _ := startPair(t, handleCharge)
	for _, expected := range []intResult{
		{CallID: completeCall(t, caller, charge, 1), State: callkernel.StateDone, Request: 1, Response: 2},
		{CallID: kerneltest.Call(caller, charge, 2, callkernel.WithDelay(time.Hour)), State: callkernel.StatePending, Request: 2},
	} {
		checkResult := func(ctx context.Context, tx *callkernel.Tx) error {
			var id callkernel.CallID
			assert.NoError(t, tx.QueryRowContext(ctx, "SELECT ?", expected.CallID).Scan(&id))
			result, err := charge.GetResult(ctx, tx, id)
			assert.Equal(t, expected, result)
			return err
		}
		caller.Update(checkResult)
		require.NoError(t, caller.Kernel.View(ctx, checkResult))
	}
}

func TestFailingResultHookBlocksNothingAndCommitsOnce(t *testing.T) {
	ctx, caller, callee := newPair(t)
	var isRepaired atomic.Bool
	startNode(callee, handleCharge)
	startNode(caller, func(k *callkernel.Kernel) {
		callkernel.NewMethod[int, int]("payments", "charge", slowRetries).OnResult(k, func(ctx context.Context, tx *callkernel.Tx, result intResult) error {
			err := insertEffect(ctx, tx, "done", result.Request)
			if result.Request == 1 && !isRepaired.Load() {
				return errTransient
			}
			return err
		})
	})
	completeCall(t, caller, charge, 1)
	completeCall(t, caller, charge, 2)
	caller.Restart()
	require.Equal(t, []int{2}, listEffects(t, caller, "done"))
	require.Equal(t, 1, getMethodStats(caller, "payments.charge").FailingHooks)

	isRepaired.Store(true)
	require.NoError(t, caller.Kernel.RetryHooks(ctx))
	waitForEffects(t, caller, "done", 1, 2)
	require.Zero(t, getMethodStats(caller, "payments.charge").FailingHooks)
}

func TestFullBacklogRefusesCallsUntilItDrains(t *testing.T) {
	_, caller, callee := newPair(t)
	caller.Config.MaxBacklogCalls = 5
	startNode(caller)
	ids := callRange(caller, charge, 5)
	caller.Restart()
	_, err := kerneltest.TryCall(caller, charge, 5)
	require.ErrorIs(t, err, callkernel.ErrBacklogFull)

	startNode(callee, handleCharge)
	requireAllDone(t, caller, charge, ids)
	completeCall(t, caller, charge, 5)
	require.ElementsMatch(t, makeRange(6), listEffects(t, callee, "charge"))
}

type traceKey struct{}

// traceInterceptor passes the context value of traceKey from the caller to the handler, and sends
// the error of each execution.
type traceInterceptor chan error

func (traceInterceptor) InterceptCall(ctx context.Context, method string, setMetadata func(key, value string)) {
	setMetadata("trace", fmt.Sprint(ctx.Value(traceKey{}), " ", method))
}

func (i traceInterceptor) InterceptExecution(ctx context.Context, info callkernel.CallInfo) (context.Context, func(error)) {
	return context.WithValue(ctx, traceKey{}, info.Metadata["trace"]), func(err error) { i <- err }
}

func TestInterceptorPropagatesContextAndSeesErrors(t *testing.T) {
	_, caller, callee := newPair(t)
	interceptor := make(traceInterceptor, 10)
	caller.Config.Interceptor, callee.Config.Interceptor = interceptor, interceptor
	startNode(callee, handleLong(charge, func(ctx context.Context, _ *callkernel.Run, _ int) error {
		assert.Equal(t, "span-7 payments.charge", ctx.Value(traceKey{}))
		return callkernel.Permanent(errDeclined)
	}))
	startNode(caller)
	caller.Update(func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := charge.Call(context.WithValue(ctx, traceKey{}, "span-7"), tx, 1)
		return err
	})
	require.ErrorIs(t, receiveValue(t, interceptor), errDeclined)
}

// faultyInterceptor returns what its function returns.
type faultyInterceptor func() func(error)

func (faultyInterceptor) InterceptCall(context.Context, string, func(key, value string)) {}

func (i faultyInterceptor) InterceptExecution(context.Context, callkernel.CallInfo) (context.Context, func(error)) {
	return nil, i()
}

func TestFaultyInterceptorDoesNotAffectCall(t *testing.T) {
	for name, interceptor := range map[string]faultyInterceptor{
		"nil results":  func() func(error) { return nil },
		"panic before": func() func(error) { panic("injected") },
		"panic after":  func() func(error) { return func(error) { panic("injected") } },
	} {
		t.Run(name, func(t *testing.T) {
			_, caller, callee := newPair(t)
			callee.Config.Interceptor = interceptor
			startNode(callee, handleCharge)
			startNode(caller)
			completeCall(t, caller, charge, 1)
		})
	}
}

func TestNilPointerErrorFailsOnlyItsFunction(t *testing.T) {
	var nilPointer *callkernel.Error
	singleAttempt := callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: 1})
	ctx, node := startSingleNode(t,
		handleLong(charge, func(context.Context, *callkernel.Run, int) error { return nilPointer }, singleAttempt),
		func(k *callkernel.Kernel) {
			refund.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, callkernel.Permanent(nilPointer) }, singleAttempt)
		})
	for _, method := range []intMethod{charge, refund} {
		_, err := kerneltest.CallAndWait(node, method, 1)
		require.ErrorIs(t, err, callkernel.ErrPanic)
	}
	require.ErrorIs(t, node.Kernel.Update(ctx, func(context.Context, *callkernel.Tx) error { return nilPointer }), callkernel.ErrPanic)
}
