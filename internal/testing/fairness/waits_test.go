package fairness

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
)

// waitCount exceeds what a leader serves with tasks, and the window that a node has for release b445def9.
const waitCount = 10_000

func TestOpenWaitsDelayNoOtherWait(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates 10,000 clients")
	}
	const callCount = 10
	for name, waitForEnd := range map[string]func(context.Context, *callkernel.Node, callkernel.CallID, int) error{
		"WaitAt": func(ctx context.Context, node *callkernel.Node, id callkernel.CallID, expected int) error {
			return expectValue(expected)(waitForSignal.WaitAt(ctx, node, id))
		},
		"WatchStatus": func(ctx context.Context, node *callkernel.Node, id callkernel.CallID, _ int) error {
			var lastState callkernel.State
			for status, err := range node.WatchStatus(ctx, id) {
				if lastState = status.State; err != nil {
					return err
				}
			}
			return expectValue(int(callkernel.StateDone))(int(lastState), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWorkload(t, workload{run: func(p *platform) {
				ids := p.submitCalls(waitForSignal, callCount)
				finishedCount := p.startClients(p.follower, waitCount, func(ctx context.Context, node *callkernel.Node, index int) error {
					return waitForEnd(ctx, node, ids[index%callCount], index%callCount)
				})
				p.Sleep(time.Second)
				p.requireLatency(500*time.Millisecond, 100*time.Millisecond)
				p.findNode(p.caller, true).Crash() // The waits continue at the next leader.
				p.Sleep(10 * time.Second)
				require.Zero(p.t, *finishedCount)
				signalTime := p.Now()
				p.startClients(p.follower, callCount, func(ctx context.Context, node *callkernel.Node, index int) error {
					return approval.Submit(ctx, node, ids[index], p.newKey(), index)
				})
				p.waitForClients(finishedCount, waitCount)
				require.Less(p.t, p.Now().Sub(signalTime), time.Second)
			}})
		})
	}
}

func TestMassCancelDelaysNoLaterCancel(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates 6,000 clients")
	}
	const callCount = 6000
	runWorkload(t, workload{run: func(p *platform) {
		ids := p.submitCalls(waitForSignal, callCount)
		p.Sleep(10 * time.Second)
		finishedCount := p.startClients(p.follower, callCount, func(ctx context.Context, node *callkernel.Node, index int) error {
			return cancelAndWait(ctx, node, ids[index])
		})
		p.requireLatency(100*time.Millisecond, 100*time.Millisecond)
		p.waitForClients(finishedCount, callCount)
	}})
}
