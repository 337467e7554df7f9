package apitest_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

// registerAbortHook registers a hook that returns hookErr after delay.
func (b *simulatedBooking) registerAbortHook(method intMethod, delay time.Duration, hookErr error) registration {
	return func(k *callkernel.Kernel) {
		method.OnAbort(k, func(ctx context.Context, _ *callkernel.AbortedRun, _ int) (callkernel.TxFunc, error) {
			if err := b.sim.SleepContext(ctx, delay); err != nil {
				return nil, err
			}
			return nil, hookErr
		})
	}
}

var holdAndTransfer = handleWithoutCommit(book, newChildStep(holdTruck, "hold", 1), newTimedChildStep(payByTransfer, "transfer"))

func TestRedriveRepeatsExpiredChildOnceItsAbortHookHasCommitted(t *testing.T) {
	for name, newCallee := range map[string]func(b *simulatedBooking) []registration{
		"Do": func(b *simulatedBooking) []registration {
			return []registration{handleWithoutCommit(payByTransfer, b.newOutsideStep("transfer")), b.registerAbortHook(payByTransfer, 25*time.Minute, nil)}
		},
		"no step": func(b *simulatedBooking) []registration {
			return []registration{
				handleWithoutCommit(payByTransfer, func(ctx context.Context, run *callkernel.Run) error { return b.recordEffect(ctx, run, "transfer") }),
				b.registerAbortHook(payByTransfer, 25*time.Minute, nil),
			}
		},
		"grandchild": func(b *simulatedBooking) []registration {
			return []registration{
				handleWithoutCommit(payByTransfer, newChildStep(sendTransfer, "send", 1)),
				handleWithoutCommit(sendTransfer, b.newOutsideStep("transfer")), b.registerAbortHook(sendTransfer, 25*time.Minute, nil),
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulatedBooking(t, func(b *simulatedBooking) {
				b.startCall(holdAndTransfer, newCallee(b)...)
				b.redriveCall()
				b.requireStatus(callkernel.StateRunning, "reports the end of its hooks and compensations")
				b.sim.Sleep(10 * time.Minute)
				b.requireStatus(callkernel.StateDone, "")
				require.Len(b.t, b.effects, 2, "the hook has voided the first key")
			})
		})
	}
}

func TestReportOfAbortedChildSurvivesFaults(t *testing.T) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 8}, func(t testing.TB, sim *callkerneltest.Simulation) {
		b := &simulatedBooking{t: t, sim: sim, hasOutage: true}
		b.startCall(handleWithoutCommit(book, newChildStep(holdTruck, "hold", 1), func(ctx context.Context, run *callkernel.Run) error {
			timeout := 24 * time.Hour // No fault may expire the re-drive.
			if b.hasOutage {
				timeout = time.Minute
			}
			_, err := payByTransfer.RunChild(ctx, run, "transfer", 1, callkernel.WithTimeout(timeout))
			return err
		}), handleWithoutCommit(payByTransfer, newChildStep(sendTransfer, "send", 1)),
			handleWithoutCommit(sendTransfer, b.newOutsideStep("transfer")), b.registerAbortHook(sendTransfer, 0, nil),
			b.registerAbortHook(payByTransfer, 0, nil))
		sim.WaitUntilIdle()
		b.redriveCall()
		sim.WaitUntilIdle()
		b.requireStatus(callkernel.StateDone, "")
	})
}

func TestRedriveIsRefusedIfWorkOfExpiredChildFollowsUndoneStep(t *testing.T) {
	for name, hasHook := range map[string]bool{"no hook": false, "ErrEffectKept": true} {
		t.Run(name, func(t *testing.T) {
			runSimulatedBooking(t, func(b *simulatedBooking) {
				callee := []registration{handleWithoutCommit(payByTransfer, b.newOutsideStep("transfer"))}
				if hasHook {
					callee = append(callee, b.registerAbortHook(payByTransfer, 0, callkernel.ErrEffectKept))
				}
				b.startCall(holdAndTransfer, callee...)
				b.redriveCall()
				b.requireStatus(callkernel.StateFailed, `no OnAbort hook is known to have undone the later work of step "transfer"`)
			})
		})
	}
}

func TestRedriveRenewsTokenOnlyIfFailedChildIsUndone(t *testing.T) {
	for name, test := range map[string]struct {
		hookErr            error
		hasUndoneChild     bool
		expectedTokenCount int
	}{
		"undone":        {expectedTokenCount: 2},
		"kept":          {hookErr: callkernel.ErrEffectKept, expectedTokenCount: 1},
		"partly undone": {hookErr: callkernel.ErrEffectKept, hasUndoneChild: true},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulatedBooking(t, func(b *simulatedBooking) {
				isToken := map[string]bool{}
				steps := []step{func(ctx context.Context, run *callkernel.Run) error {
					_, err := callkernel.Do(ctx, run, "request", func(context.Context) (bool, error) { return true, nil })
					return err
				}}
				if test.hasUndoneChild {
					steps = append(steps, newChildStep(holdTruck, "hold", 1))
				}
				b.startCall(handleWithoutCommit(book, func(ctx context.Context, run *callkernel.Run) error {
					pending, err := callkernel.NewCallback[int]("settled").Create(ctx, run, "token")
					if err == nil {
						isToken[pending.Token()] = true
					}
					return err
				}, newChildStep(payByTransfer, "transfer", 1)),
					handleWithoutCommit(payByTransfer, append(steps, b.failDuringOutage)...), b.registerAbortHook(payByTransfer, 0, test.hookErr),
					func(k *callkernel.Kernel) {
						holdTruck.OnCompensate(k, func(context.Context, *callkernel.Tx, intResult) error { return nil })
					})
				if b.redriveCall(); test.hasUndoneChild {
					b.requireStatus(callkernel.StateFailed, "may have given the token of a callback away")
					return
				}
				b.requireStatus(callkernel.StateDone, "")
				require.Len(b.t, isToken, test.expectedTokenCount)
			})
		})
	}
}

func TestFirstRedriveReportsTerminatedChildInsteadOfRepeatingIt(t *testing.T) {
	replaceError := func(child step) step {
		return func(ctx context.Context, run *callkernel.Run) error {
			if child(ctx, run) != nil {
				return callkernel.Permanent(errDeclined)
			}
			return nil
		}
	}
	for name, child := range map[string]intMethod{"child": sendTransfer, "grandchild": payByTransfer} {
		t.Run(name, func(t *testing.T) {
			runSimulatedBooking(t, func(b *simulatedBooking) {
				var payoutID callkernel.CallID
				attemptCount := 0
				b.startCall(handleWithoutCommit(book, replaceError(newChildStep(child, "payout", 1))),
					handleWithoutCommit(payByTransfer, replaceError(newChildStep(sendTransfer, "send", 1))),
					handleWithoutCommit(sendTransfer, func(ctx context.Context, run *callkernel.Run) error {
						payoutID, attemptCount = run.Info().CallID, attemptCount+1
						return b.recordEffect(ctx, run, "payout")
					}))
				require.NoError(b.t, b.payments.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
					return k.TerminateRun(ctx, callkernel.TerminateRequest{CallID: payoutID})
				}))
				b.sim.Sleep(time.Minute)
				b.redriveCall()
				status := b.requireStatus(callkernel.StateFailed, "it would repeat the terminated child call "+payoutID.String())
				require.ErrorIs(b.t, status.Err, callkernel.ErrTerminated, "filters skip only that code")
				require.Equal(b.t, 1, attemptCount)
				b.redriveCall()
				b.requireStatus(callkernel.StateDone, "")
			})
		})
	}
}

func TestRedriveRepeatsEachAbortedChildWhoseErrorWasCollected(t *testing.T) {
	runSimulatedBooking(t, func(b *simulatedBooking) {
		b.startCall(handleWithoutCommit(book, func(ctx context.Context, run *callkernel.Run) error {
			return errors.Join(newTimedChildStep(payByTransfer, "deposit")(ctx, run), newTimedChildStep(payByTransfer, "fee")(ctx, run))
		}), handleWithoutCommit(payByTransfer, b.newOutsideStep("transfer")), b.registerAbortHook(payByTransfer, 0, nil))
		b.redriveCall()
		b.requireStatus(callkernel.StateDone, "")
	})
}

func TestAbortedChildCanBeRepeatedWithAnotherMethod(t *testing.T) {
	runSimulatedBooking(t, func(b *simulatedBooking) {
		b.startCall(holdAndTransfer, handleWithoutCommit(payByTransfer, b.newOutsideStep("transfer")), b.registerAbortHook(payByTransfer, 0, nil))
		b.deployBooking(handleWithoutCommit(book, newChildStep(holdTruck, "hold", 1), newChildStep(charge, "transfer", 1)))
		b.redriveCall()
		b.requireStatus(callkernel.StateDone, "")
	})
}

func TestUnsentRedriveOfChildHasEffectsOfFailedCall(t *testing.T) {
	runSimulatedBooking(t, func(b *simulatedBooking) {
		redriveCount := 0
		b.startCall(handleWithoutCommit(book, newChildStep(holdTruck, "hold", 1), func(ctx context.Context, run *callkernel.Run) error {
			if redriveCount != 1 {
				return newChildStep(charge, "card", 1)(ctx, run)
			}
			_, err := charge.CallChild(ctx, run, "card", 1, callkernel.WithDelay(time.Hour))
			return errors.Join(err, callkernel.Permanent(errDeclined))
		}))
		for _, expectedState := range []callkernel.State{callkernel.StateFailed, callkernel.StateDone} {
			redriveCount++
			b.redriveCall()
			b.requireStatus(expectedState, "")
		}
	})
}
