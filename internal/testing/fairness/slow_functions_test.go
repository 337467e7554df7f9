package fairness

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

const (
	// The burstSize functions of slowDuration occupy a writer for 10 s.
	slowDuration = 20 * time.Millisecond
	burstSize    = 500
	// A probe needs up to eight transactions, each of which can wait for a few slow functions.
	maxLatency = 500 * time.Millisecond
)

var slow = callkernel.NewMethod[int, int]("callee", "slow")

func (p *platform) echoSlowly(_ context.Context, _ *callkernel.Tx, value int) (int, error) {
	p.Sleep(slowDuration)
	return value, nil
}

// probeDuringBurst requires that the probes pass a burst of clients at node, and that the burst ends too.
func (p *platform) probeDuringBurst(node *callkerneltest.Node, client func(context.Context, *callkernel.Node, int) error) {
	finishedCount := p.startClients(node, burstSize, client)
	p.Sleep(time.Second)
	p.requireLatency(2*time.Second, maxLatency)
	require.Less(p.t, *finishedCount, burstSize, "the burst must outlast the probes")
	p.waitForClients(finishedCount, burstSize)
}

func (p *platform) probeDuringCalls(methods ...*callkernel.Method[int, int]) {
	p.probeDuringBurst(p.follower, func(ctx context.Context, node *callkernel.Node, index int) error {
		return expectValue(index)(methods[index%len(methods)].SubmitAndWait(ctx, node, p.newKey(), index))
	})
}

func TestSlowShortHandlersDelayNoOtherMethod(t *testing.T) {
	for _, methodCount := range []int{1, 50} {
		var methods []*callkernel.Method[int, int]
		for index := range methodCount {
			methods = append(methods, callkernel.NewMethod[int, int]("callee", fmt.Sprint("slow_", index)))
		}
		t.Run(fmt.Sprint("methods=", methodCount), func(t *testing.T) {
			runWorkload(t, workload{
				setUp: func(p *platform, k *callkernel.Kernel) {
					for _, method := range methods {
						if isCallee(k) {
							method.HandleTx(k, p.echoSlowly)
						}
					}
				},
				run: func(p *platform) {
					p.submitCalls(methods[0], 1)
					p.probeDuringCalls(methods...)
				},
			})
		})
	}
}

func TestSlowCommitFunctionsDelayNoOtherMethod(t *testing.T) {
	runWorkload(t, workload{
		setUp: func(p *platform, k *callkernel.Kernel) {
			if isCallee(k) {
				slow.Handle(k, func(_ context.Context, _ *callkernel.Run, value int) (commitFunc, error) {
					return func(ctx context.Context, tx *callkernel.Tx) (int, error) { return p.echoSlowly(ctx, tx, value) }, nil
				}, callkernel.WithAttemptTimeout(time.Second), callkernel.WithRetryPolicy(callkernel.RetryPolicy{MaxAttempts: 1}))
			}
		},
		run: func(p *platform) { p.probeDuringCalls(slow) },
	})
}

func TestSlowResultHooksDelayNoOtherMethod(t *testing.T) {
	hookCounts := map[int]int{}
	runWorkload(t, workload{
		setUp: func(p *platform, k *callkernel.Kernel) {
			if isCallee(k) {
				slow.HandleTx(k, echoValue)
				return
			}
			slow.OnResult(k, func(_ context.Context, _ *callkernel.Tx, result callkernel.Result[int, int]) error {
				p.Sleep(slowDuration)
				hookCounts[result.Response]++
				return nil
			})
		},
		resultHooks: []callkernel.AnyMethod{slow},
		run: func(p *platform) {
			clear(hookCounts)
			p.probeDuringBurst(p.follower, func(ctx context.Context, node *callkernel.Node, index int) error {
				if _, err := slow.SubmitAndWait(ctx, node, p.newKey(), index); err != nil {
					return err
				}
				return expectValue(1)(hookCounts[index], nil) // The hook has committed with the final state.
			})
		},
	})
}

func TestSlowUpdatesDelayNoCall(t *testing.T) {
	for _, isAtCallee := range []bool{false, true} {
		t.Run(fmt.Sprint("at_callee=", isAtCallee), func(t *testing.T) {
			runWorkload(t, workload{run: func(p *platform) {
				service := map[bool]*callkerneltest.Service{false: p.caller, true: p.callee}[isAtCallee]
				p.probeDuringBurst(p.findNode(service, true), func(ctx context.Context, node *callkernel.Node, _ int) error {
					return node.ListKernels()[0].Update(ctx, func(context.Context, *callkernel.Tx) error {
						p.Sleep(slowDuration)
						return nil
					})
				})
			}})
		})
	}
}

func TestSlowQueriesDelayNoOtherQuery(t *testing.T) {
	slowQuery := callkernel.NewQuery[int, int]("callee", "slow_query")
	runWorkload(t, workload{
		setUp: func(p *platform, k *callkernel.Kernel) {
			if isCallee(k) {
				slowQuery.Handle(k, func(ctx context.Context, tx *callkernel.Tx, value int) (int, error) {
					if err := tx.QueryRowContext(ctx, "SELECT ?", value).Scan(&value); err != nil {
						return 0, err
					}
					return value, p.SleepContext(ctx, 4*time.Second)
				})
			}
		},
		run: func(p *platform) {
			p.probeDuringBurst(p.follower, func(ctx context.Context, node *callkernel.Node, index int) error {
				_, _ = slowQuery.RunAt(ctx, node, "key", index) // It may time out.
				return nil
			})
		},
	})
}

func TestSlowTimerHooksDelayNoCall(t *testing.T) {
	reminder, firedCount := callkernel.NewTimer[int]("reminder"), 0
	runWorkload(t, workload{
		setUp: func(p *platform, k *callkernel.Kernel) {
			reminder.OnFire(k, func(context.Context, *callkernel.Tx, callkernel.TimerID, int) error {
				p.Sleep(slowDuration)
				firedCount++
				return nil
			})
		},
		run: func(p *platform) {
			firedCount = 0
			p.probeDuringBurst(p.findNode(p.caller, true), func(ctx context.Context, node *callkernel.Node, index int) error {
				err := node.ListKernels()[0].Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
					_, err := reminder.Set(ctx, tx, time.Second, index)
					return err
				})
				p.waitForClients(&firedCount, index+1)
				return err
			})
		},
	})
}

func TestSlowHooksOfExpiredCallsDelayNoOtherMethod(t *testing.T) {
	runWorkload(t, workload{
		setUp: func(p *platform, k *callkernel.Kernel) {
			if !isCallee(k) {
				slow.OnResult(k, func(context.Context, *callkernel.Tx, callkernel.Result[int, int]) error {
					p.Sleep(slowDuration)
					return nil
				})
			}
		},
		resultHooks: []callkernel.AnyMethod{slow},
		run: func(p *platform) { // The callee has no handler, so the calls expire at their caller.
			p.probeDuringBurst(p.follower, func(ctx context.Context, node *callkernel.Node, index int) error {
				_, err := slow.SubmitAndWait(ctx, node, p.newKey(), index, callkernel.WithTimeout(1100*time.Millisecond))
				if errors.Is(err, callkernel.ErrDeadlineExceeded) {
					return nil
				}
				return fmt.Errorf("the call has not expired: %w", err)
			})
		},
	})
}
