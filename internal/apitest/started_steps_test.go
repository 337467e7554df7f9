package apitest_test

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

var (
	payByTransfer = callkernel.NewMethod[int, int]("payments", "pay-by-transfer")
	sendTransfer  = callkernel.NewMethod[int, int]("payments", "send-transfer")
)

// simulatedBooking is a call of book between simulated instances, with its re-drives.
type simulatedBooking struct {
	t                 testing.TB
	sim               *callkerneltest.Simulation
	booking, payments *callkerneltest.Instance
	// id is the latest call.
	id callkernel.CallID
	// hasOutage is true until the first re-drive or deploy.
	hasOutage bool
	// effects lists the outside work in order.
	effects []string
}

func runSimulatedBooking(t *testing.T, scenario func(b *simulatedBooking)) {
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 1, NoFaults: true}, func(t testing.TB, sim *callkerneltest.Simulation) {
		scenario(&simulatedBooking{t: t, sim: sim, hasOutage: true})
	})
}

func combineRegistrations(registrations ...registration) callkerneltest.KernelFunc {
	return func(_ context.Context, k *callkernel.Kernel) error {
		for _, register := range registrations {
			register(k)
		}
		return nil
	}
}

// handleWithoutCommit registers a long handler that runs steps in turn, and has no effect in its database.
func handleWithoutCommit(method intMethod, steps ...step) registration {
	return func(k *callkernel.Kernel) {
		method.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (intCommit, error) {
			for _, execute := range steps {
				if err := execute(ctx, run); err != nil {
					return nil, err
				}
			}
			return nil, nil
		})
	}
}

// startCall calls book, whose handler is in booking, and lets ten minutes pass. The callee also has holdTruck, which is
// compensated, and charge, which fails during the outage.
func (b *simulatedBooking) startCall(booking registration, payments ...registration) {
	b.booking = b.sim.AddInstance("booking-1", "booking", combineRegistrations(booking, func(k *callkernel.Kernel) {
		holdTruck.OnCompensate(k, func(context.Context, *callkernel.Tx, intResult) error { return nil })
	}))
	b.payments = b.sim.AddInstance("payments-1", "payments", combineRegistrations(append(payments, func(k *callkernel.Kernel) {
		holdTruck.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, nil })
		charge.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) {
			if b.hasOutage {
				return 0, callkernel.Permanent(errDeclined)
			}
			b.effects = append(b.effects, "card")
			return 0, nil
		})
	})...))
	b.sim.Start()
	b.makeCall(func(ctx context.Context, tx *callkernel.Tx) (callkernel.CallID, error) {
		return book.Call(ctx, tx, 1, callkernel.WithIdempotencyKey("booking"))
	})
}

func (b *simulatedBooking) runClient(client callkerneltest.KernelFunc) {
	require.NoError(b.t, b.booking.RunClient(client))
}

func (b *simulatedBooking) makeCall(call func(context.Context, *callkernel.Tx) (callkernel.CallID, error)) {
	var id callkernel.CallID
	b.runClient(func(ctx context.Context, k *callkernel.Kernel) error {
		return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) (err error) {
			id, err = call(ctx, tx)
			return err
		})
	})
	b.id = id
	b.sim.Sleep(10 * time.Minute)
}

func (b *simulatedBooking) redriveCall() {
	b.hasOutage = false
	b.makeCall(func(ctx context.Context, tx *callkernel.Tx) (callkernel.CallID, error) {
		return tx.Redrive(ctx, b.id, callkernel.RedriveOptions{})
	})
}

func (b *simulatedBooking) deployBooking(booking registration) {
	b.hasOutage = false
	b.booking.Deploy(combineRegistrations(booking))
	b.sim.Sleep(time.Minute)
}

// requireStatus requires the state of the latest call, and expectedText in its error.
func (b *simulatedBooking) requireStatus(expectedState callkernel.State, expectedText string) (status callkernel.Status) {
	b.runClient(func(ctx context.Context, k *callkernel.Kernel) (err error) {
		status, err = k.GetStatus(ctx, b.id)
		return err
	})
	require.Equal(b.t, expectedState, status.State, status.Err)
	if expectedText != "" {
		require.ErrorContains(b.t, status.Err, expectedText)
	}
	return status
}

func (b *simulatedBooking) cancelCall() {
	b.makeCall(func(ctx context.Context, tx *callkernel.Tx) (callkernel.CallID, error) {
		_, err := tx.Cancel(ctx, b.id)
		return b.id, err
	})
}

// recordEffect represents a provider that deduplicates its requests by the key of run. During the outage, it never responds.
func (b *simulatedBooking) recordEffect(ctx context.Context, run *callkernel.Run, name string) error {
	if effect := name + " " + run.IdempotencyKey(); len(b.effects) == 0 || b.effects[len(b.effects)-1] != effect {
		b.effects = append(b.effects, effect)
	}
	if b.hasOutage {
		return b.sim.SleepContext(ctx, 24*time.Hour)
	}
	return nil
}

func (b *simulatedBooking) newOutsideStep(name string) step {
	return func(ctx context.Context, run *callkernel.Run) error {
		_, err := callkernel.Do(ctx, run, name, func(ctx context.Context) (bool, error) { return true, b.recordEffect(ctx, run, name) })
		return err
	}
}

func (b *simulatedBooking) failDuringOutage(context.Context, *callkernel.Run) error {
	if b.hasOutage {
		return callkernel.Permanent(errDeclined)
	}
	return nil
}

func newTimedChildStep(method intMethod, name string) step {
	return func(ctx context.Context, run *callkernel.Run) error {
		_, err := method.RunChild(ctx, run, name, 1, callkernel.WithTimeout(time.Minute))
		return err
	}
}

// newCardStep calls charge, and runs fallback if that fails.
func newCardStep(fallback step) step {
	return func(ctx context.Context, run *callkernel.Run) error {
		if _, err := charge.RunChild(ctx, run, "card", 1); !errors.Is(err, errDeclined) {
			return err
		}
		return fallback(ctx, run)
	}
}

func TestPredatesCoversStartedStep(t *testing.T) {
	for name, interrupt := range map[string]func(*simulatedBooking) step{
		"interrupted": func(b *simulatedBooking) step { return b.newOutsideStep("total") },
		"retried": func(*simulatedBooking) step {
			return func(ctx context.Context, run *callkernel.Run) error {
				_, err := callkernel.Do(ctx, run, "total", func(context.Context) (bool, error) { return false, errTransient })
				return err
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulatedBooking(t, func(b *simulatedBooking) {
				b.startCall(handleWithoutCommit(book, interrupt(b)))
				var predates bool
				b.deployBooking(handleWithoutCommit(book, func(ctx context.Context, run *callkernel.Run) (err error) {
					predates, err = run.Predates(ctx, "split-payment")
					return err
				}))
				b.requireStatus(callkernel.StateDone, "")
				require.True(b.t, predates)
			})
		})
	}
}

func TestReplacementOfStartedStepSuspendsRun(t *testing.T) {
	for expectedText, release := range map[string]registration{
		`may repeat the saved step "total"`:     handleWithoutCommit(book, newChildStep(charge, "card", 1)),
		`step "total" was started as a do step`: handleWithoutCommit(book, newChildStep(charge, "total", 1)),
		"booking.book now has a short handler":  func(k *callkernel.Kernel) { book.HandleTx(k, applyCharge) },
	} {
		t.Run(expectedText, func(t *testing.T) {
			runSimulatedBooking(t, func(b *simulatedBooking) {
				b.startCall(handleWithoutCommit(book, b.newOutsideStep("total")))
				b.deployBooking(release)
				b.requireStatus(callkernel.StateRunning, expectedText)
				require.Len(b.t, b.effects, 1)
				b.cancelCall()
			})
		})
	}
}

func TestResultThatCannotBeSavedSuspendsRun(t *testing.T) {
	for name, result := range map[string]any{"unencodable": math.NaN(), "oversized": make([]byte, 4<<20)} {
		t.Run(name, func(t *testing.T) {
			runSimulatedBooking(t, func(b *simulatedBooking) {
				b.startCall(handleWithoutCommit(book, func(ctx context.Context, run *callkernel.Run) error {
					_, err := callkernel.Do(ctx, run, "card", func(context.Context) (any, error) { return result, nil })
					b.effects = append(b.effects, "fallback")
					return err
				}))
				b.requireStatus(callkernel.StateRunning, `the function of step "card" has succeeded, but its result cannot be saved`)
				require.Empty(b.t, b.effects)
				b.cancelCall()
			})
		})
	}
}

func TestRedriveContinuesFallbackChildThatWorkedOutsideSteps(t *testing.T) {
	for name, newHandler := range map[string]func(b *simulatedBooking) registration{
		"call outside steps": func(b *simulatedBooking) registration {
			return func(k *callkernel.Kernel) {
				sendTransfer.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) {
					b.effects = append(b.effects, "transfer")
					return 0, nil
				})
				handleWithoutCommit(payByTransfer, func(ctx context.Context, run *callkernel.Run) error {
					return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
						_, err := sendTransfer.Call(ctx, tx, 1, callkernel.WithIdempotencyKey(run.IdempotencyKey()))
						return err
					})
				}, b.failDuringOutage)(k)
			}
		},
		"permanent error of the CommitFunc": func(b *simulatedBooking) registration {
			return func(k *callkernel.Kernel) {
				payByTransfer.Handle(k, func(context.Context, *callkernel.Run, int) (intCommit, error) {
					b.effects = []string{"transfer"}
					return func(ctx context.Context, _ *callkernel.Tx) (int, error) { return 0, b.failDuringOutage(ctx, nil) }, nil
				})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulatedBooking(t, func(b *simulatedBooking) {
				b.startCall(handleWithoutCommit(book, newCardStep(newChildStep(payByTransfer, "transfer", 1))), newHandler(b))
				b.redriveCall()
				b.requireStatus(callkernel.StateDone, "")
				require.Equal(b.t, []string{"transfer"}, b.effects)
			})
		})
	}
}

func TestCallOutsideStepsIsStoredBeforeCrash(t *testing.T) {
	runSimulatedBooking(t, func(b *simulatedBooking) {
		hasCrashed := false
		b.startCall(func(k *callkernel.Kernel) {
			handleWithoutCommit(book, func(ctx context.Context, _ *callkernel.Run) error {
				if hasCrashed && b.hasOutage { // The second attempt is terminated before it repeats the call.
					return b.sim.SleepContext(ctx, time.Hour)
				}
				return nil
			}, newCardStep(func(ctx context.Context, run *callkernel.Run) error {
				return errors.Join(k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := holdTruck.Call(ctx, tx, 1, callkernel.WithIdempotencyKey(run.IdempotencyKey()))
					return err
				}), b.recordEffect(ctx, run, "account"))
			}))(k)
		})
		hasCrashed = true
		b.booking.Crash()
		b.sim.Sleep(time.Minute)
		require.NoError(b.t, b.booking.RunClient(func(ctx context.Context, k *callkernel.Kernel) error {
			return k.TerminateRun(ctx, callkernel.TerminateRequest{CallID: b.id})
		}))
		b.sim.Sleep(time.Minute)
		b.redriveCall()
		b.requireStatus(callkernel.StateDone, "")
		require.NotContains(b.t, b.effects, "card")
	})
}

func TestShortHandlerRedrivesLongRunOnlyIfNoEffectStands(t *testing.T) {
	for name, isCompensated := range map[string]bool{"standing Do": false, "compensated child": true} {
		t.Run(name, func(t *testing.T) {
			runSimulatedBooking(t, func(b *simulatedBooking) {
				first := func(ctx context.Context, run *callkernel.Run) error {
					_, err := callkernel.Do(ctx, run, "charge", func(context.Context) (bool, error) { return true, nil })
					return err
				}
				if isCompensated {
					first = newChildStep(holdTruck, "hold", 1)
				}
				longRelease := handleWithoutCommit(book, first, b.failDuringOutage)
				b.startCall(longRelease)
				b.deployBooking(func(k *callkernel.Kernel) {
					book.HandleTx(k, func(context.Context, *callkernel.Tx, int) (int, error) { return 0, nil })
				})
				if b.redriveCall(); !isCompensated {
					b.requireStatus(callkernel.StateFailed, "booking.book now has a short handler")
					b.deployBooking(longRelease)
					b.redriveCall()
				}
				b.requireStatus(callkernel.StateDone, "")
			})
		})
	}
}

func TestRedriveRepeatsOnlyLastIterationOfLoopOverOneStep(t *testing.T) {
	runSimulatedBooking(t, func(b *simulatedBooking) {
		b.startCall(func(k *callkernel.Kernel) {
			book.Handle(k, func(ctx context.Context, run *callkernel.Run, _ int) (_ intCommit, err error) {
				for _, provider := range []string{"card", "transfer"} {
					if _, err = callkernel.Do(ctx, run, "pay", func(context.Context) (bool, error) {
						if b.effects = append(b.effects, provider); b.hasOutage {
							return false, errors.New(provider + " has not responded")
						}
						return true, nil
					}); err == nil {
						break
					}
				}
				return nil, err
			}, callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: 1}))
		})
		b.redriveCall()
		b.requireStatus(callkernel.StateDone, "")
		require.Equal(b.t, []string{"card", "transfer", "transfer"}, b.effects)
	})
}
