package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// unlimitedRetries has no MaxAttempts.
var unlimitedRetries = callkernel.WithRetryPolicy(callkernel.RetryPolicy{InitialBackoff: time.Millisecond, MaxBackoff: time.Millisecond})

// stepCallers has the ways in which a handler can call a step. Each returns an error if the step has returned one or has panicked.
var stepCallers = map[string]func(runStep func() error) error{
	"handler's goroutine": func(runStep func() error) error { return runStep() },
	"recover": func(runStep func() error) (err error) {
		defer func() {
			if value := recover(); value != nil {
				err = fmt.Errorf("panic: %v", value)
			}
		}()
		return runStep()
	},
	"other goroutine": callStepOnOtherGoroutine,
}

func callStepOnOtherGoroutine(runStep func() error) error {
	result := make(chan error)
	go func() { result <- runStep() }()
	return <-result
}

// payWithInvisibleFallback runs chargeCard as a step, and answers any error with work that the kernel cannot see.
func payWithInvisibleFallback(callStep func(func() error) error, chargeCard func(context.Context) error, fallbackCount *atomic.Int32) registration {
	return handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
		if callStep(func() error {
			_, err := callkernel.Do(ctx, run, "card", func(ctx context.Context) (bool, error) { return true, chargeCard(ctx) })
			return err
		}) != nil {
			fallbackCount.Add(1)
		}
		return nil
	}, unlimitedRetries, callkernel.WithAttemptTimeout(kerneltest.Timeout))
}

func waitForSuspendedCharge(t *testing.T, node *kerneltest.Node) {
	t.Helper()
	kerneltest.WaitUntil(t, "a suspended run", func() bool { return getMethodStats(node, "payments.charge").SuspendedRuns == 1 })
}

func TestOutageOfStepSuspendsRunAndNeverReachesHandler(t *testing.T) {
	t.Parallel()
	for callerName, callStep := range stepCallers {
		for failureName, fail := range map[string]func() error{"error": func() error { return errTransient }, "panic": func() error { panic("bug") }} {
			t.Run(callerName+", "+failureName, func(t *testing.T) {
				var fallbackCount atomic.Int32
				var isRepaired atomic.Bool
				_, caller, callee := newPair(t)
				log := &logMatcher{text: "a business error must be Permanent"}
				callee.Config.Logger = slog.New(slog.NewTextHandler(log, nil))
				startNode(callee, payWithInvisibleFallback(callStep, func(context.Context) error {
					if isRepaired.Load() {
						return nil
					}
					return fail()
				}, &fallbackCount))
				startNode(caller)
				id := kerneltest.Call(caller, charge, 1)
				waitForSuspendedCharge(t, callee)
				require.True(t, log.hasMatch.Load())

				isRepaired.Store(true)
				requireDone(t, caller, charge, id, 1)
				require.Zero(t, fallbackCount.Load())
				require.Zero(t, getMethodStats(callee, "payments.charge").SuspendedRuns)
			})
		}
	}
}

func TestStepThatRestartInterruptsDoesNotReturn(t *testing.T) {
	t.Parallel()
	for name, callStep := range stepCallers {
		t.Run(name, func(t *testing.T) {
			var fallbackCount atomic.Int32
			blocker := newLatch()
			_, caller, callee := newPair(t)
			callee.Config.ShutdownGracePeriod = time.Millisecond
			startNode(callee, payWithInvisibleFallback(callStep, func(ctx context.Context) error { return blocker.blockAttempt(ctx, nil, 0) }, &fallbackCount))
			startNode(caller)
			id := kerneltest.Call(caller, charge, 1)
			receiveValue(t, blocker.arrivals)
			callee.Stop()
			blocker.release()
			callee.Start()
			requireDone(t, caller, charge, id, 1)
			require.Zero(t, fallbackCount.Load())
		})
	}
}

func TestAttemptTimeoutInStepHasNoDefaultLimit(t *testing.T) {
	_, node := startSingleNode(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
		_, err := callkernel.Do(ctx, run, "card", func(ctx context.Context) (bool, error) {
			if run.Info().Attempt <= 13 {
				<-ctx.Done()
			}
			return true, ctx.Err()
		})
		return err
	}, unlimitedRetries, callkernel.WithAttemptTimeout(100*time.Millisecond)))
	completeCall(t, node, charge, 1)
}

func TestErrorsOfStepDoNotCountTowardsDefaultLimit(t *testing.T) {
	_, node := startSingleNode(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
		attempt := run.Info().Attempt
		if attempt == 12 || attempt == 30 {
			return errTransient
		}
		_, err := callkernel.Do(ctx, run, "card", func(context.Context) (bool, error) {
			if attempt < 30 {
				return false, errTransient
			}
			return true, nil
		})
		return err
	}, unlimitedRetries))
	require.Equal(t, 31, node.GetStatus(completeCall(t, node, charge, 1)).Attempt)
}

func TestOnlyCallThatIsNoChildHasDefaultLimit(t *testing.T) {
	var isRepaired atomic.Bool
	_, parent, callee := newPair(t)
	startNode(callee, func(k *callkernel.Kernel) {
		charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, request int) (int, error) {
			if !isRepaired.Load() {
				return 0, errTransient
			}
			return applyCharge(ctx, tx, request)
		}, unlimitedRetries)
	})
	startNode(parent, handleSteps(newChildStep(charge, "card", 2)))
	require.Equal(t, 12, parent.WaitForState(kerneltest.Call(parent, charge, 1), callkernel.StateFailed).Attempt)

	id := kerneltest.Call(parent, book, 1)
	waitForSuspendedCharge(t, callee)
	callee.Restart()
	waitForSuspendedCharge(t, callee)
	isRepaired.Store(true)
	requireDone(t, parent, book, id, 1)
	require.Equal(t, []int{2}, listEffects(t, callee, "charge"))
}

func TestChildOfUnknownServiceIsRetried(t *testing.T) {
	_, node := startSingleNode(t, handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
		_, err := book.CallChild(ctx, run, "book", 1)
		return callkernel.Permanent(err)
	}, unlimitedRetries))
	id := kerneltest.Call(node, charge, 1)
	waitForSuspendedCharge(t, node)
	require.ErrorIs(t, node.GetStatus(id).Err, callkernel.ErrUnknownService)
}

// outcomeInterceptor sends the error of each execution.
type outcomeInterceptor chan error

func (outcomeInterceptor) InterceptCall(context.Context, string, func(key, value string)) {}

func (i outcomeInterceptor) InterceptExecution(ctx context.Context, _ callkernel.CallInfo) (context.Context, func(error)) {
	return ctx, func(err error) { i <- err }
}

func TestInterceptorGetsErrorOfRetriedStep(t *testing.T) {
	_, nodes := newCluster(t, "payments-1")
	outcomes := make(outcomeInterceptor, 1)
	nodes[0].Config.Interceptor = outcomes
	startNode(nodes[0], handleLong(charge, func(ctx context.Context, run *callkernel.Run, _ int) error {
		_, err := callkernel.Do(ctx, run, "card", func(context.Context) (bool, error) { return false, errTransient })
		return err
	}, slowRetries))
	kerneltest.Call(nodes[0], charge, 1)
	require.Equal(t, errTransient, receiveValue(t, outcomes))
}

func TestReturnedErrorSelectsNoRetry(t *testing.T) {
	t.Parallel()
	for name, convert := range map[string]func(cardErr error) error{
		"quoted":    func(cardErr error) error { return fmt.Errorf("card: %s", cardErr.Error()) },
		"unrelated": func(error) error { return errTransient },
		"wrapped":   func(cardErr error) error { return fmt.Errorf("%w: %w", errTransient, cardErr) },
		"inspected": func(cardErr error) error {
			_ = errors.As(cardErr, new(net.Error))
			return errors.Join(cardErr, errTransient)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var executionCount atomic.Int32
			_, parent, callee := newPair(t)
			startNode(callee, handleCharge)
			startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
				_, cardErr := callkernel.Do(ctx, run, "card", func(context.Context) (int32, error) { return executionCount.Add(1), errTransient })
				if _, err := charge.RunChild(ctx, run, "account", 2); err != nil {
					return err
				}
				return convert(cardErr)
			}))
			id := parent.WaitForState(kerneltest.Call(parent, book, 1), callkernel.StateFailed).CallID
			parent.WaitForState(redriveCall(t, parent, id, callkernel.RedriveOptions{}).NewCallID, callkernel.StateFailed)
			require.EqualValues(t, 3, executionCount.Load(), "the MaxAttempts of quickRetries")
			require.Equal(t, []int{2}, listEffects(t, callee, "charge"))
		})
	}
}

func TestTimeoutOfWaitIsRetriedPastDisableCancel(t *testing.T) {
	_, parent, callee := newPair(t)
	startNode(parent, handleSteps(func(ctx context.Context, run *callkernel.Run) error {
		child, err := charge.CallChild(ctx, run, "card", 2)
		if err = errors.Join(err, run.DisableCancel(ctx)); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		_, err = child.Wait(ctx)
		return err
	}))
	id := kerneltest.Call(parent, book, 1)
	parent.WaitForStatus(id, func(status callkernel.Status) bool { return status.Attempt > 3 || status.State.IsFinal() })
	startNode(callee, handleCharge)
	requireDone(t, parent, book, id, 1)
}
