package kerneltest

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// BlockingCharge blocks its callee's writer if its request is true.
var BlockingCharge = callkernel.NewMethod[bool, bool]("payments", "charge", callkernel.WithOptionalRoutingKey())

// ReplicatedPair has three nodes of the service web, followed by three of payments. No mark expires.
type ReplicatedPair struct {
	nodes    []*callkernel.Node
	networks []base.Network
	// isBlocked receives a value from each handler that blocks.
	isBlocked chan struct{}
	// formerLeaderIndex is the node of web whose network is closed, or -1.
	formerLeaderIndex int
}

func startReplicatedPair(t *testing.T) *ReplicatedPair {
	var entries []callkernel.Instance
	for index, service := range []string{"web", "web", "web", "payments", "payments", "payments"} {
		entries = append(entries, callkernel.Instance{Name: fmt.Sprint(service, "-", index), Service: service, Address: ReserveAddress(t)})
	}
	services := []callkernel.Service{{Name: "web", Instances: 1}, {Name: "payments", Instances: 1}}
	directory, err := callkernel.NewDirectoryWithServices(services, entries...)
	require.NoError(t, err)
	p := &ReplicatedPair{networks: make([]base.Network, len(entries)), isBlocked: make(chan struct{}, len(entries)), formerLeaderIndex: -1}
	setUp := func(_ context.Context, k *callkernel.Kernel) error {
		if k.Instance().Service == "payments" {
			BlockingCharge.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, blocks bool) (bool, error) {
				if blocks && t.Context().Err() == nil {
					p.isBlocked <- struct{}{}
					<-t.Context().Done()
				}
				return true, nil
			})
		}
		return nil
	}
	for index, entry := range entries {
		ctx := base.WithEnvironment(t.Context(), base.Environment{
			AdjustLimits: func(limits *base.Limits) { limits.EarlyResultDelay = time.Hour },
			WrapNetwork:  func(network base.Network) base.Network { p.networks[index] = network; return network },
		})
		node, err := callkernel.OpenNode(ctx, callkernel.NodeConfig{
			Name: entry.Name, DataDirectory: t.TempDir(), Directory: directory, Insecure: true, Development: true, Setup: setUp,
			Logger: slog.New(slog.DiscardHandler),
		})
		require.NoError(t, err)
		t.Cleanup(func() {
			_ = node.Shutdown(t.Context()) // It reports the end of the context.
			<-node.Done()
		})
		p.nodes = append(p.nodes, node)
	}
	return p
}

// waitForCaller returns the kernel of web and the index of its node once isExpected accepts its statistics.
func (p *ReplicatedPair) waitForCaller(t *testing.T, isExpected func(callkernel.Stats) bool) (k *callkernel.Kernel, index int) {
	WaitUntil(t, "a node runs the caller", func() bool {
		index = slices.IndexFunc(p.nodes[:3], func(node *callkernel.Node) bool {
			kernels := node.ListKernels()
			if len(kernels) == 0 || p.formerLeaderIndex >= 0 && node == p.nodes[p.formerLeaderIndex] {
				return false
			}
			k = kernels[0]
			stats, err := k.GetStats(t.Context())
			return err == nil && isExpected(stats)
		})
		return index >= 0
	})
	return k, index
}

// WaitForCaller returns the kernel of web at a connected node.
func (p *ReplicatedPair) WaitForCaller(t *testing.T) *callkernel.Kernel {
	k, _ := p.waitForCaller(t, func(callkernel.Stats) bool { return true })
	return k
}

// ListConnectedNodes returns the nodes of web whose networks are open.
func (p *ReplicatedPair) ListConnectedNodes() []*callkernel.Node {
	return slices.Delete(slices.Clone(p.nodes[:3]), p.formerLeaderIndex, p.formerLeaderIndex+1)
}

// inheritCall lets a new leader take over the call of submit, while its callee is unreachable. It reports false if a planned move has
// cleared the call's mark.
func (p *ReplicatedPair) inheritCall(t *testing.T, submit func(*callkernel.Node)) (isInherited bool) {
	callCount := 0
	p.waitForCaller(t, func(stats callkernel.Stats) bool { // Marks need both format gates.
		callCount++
		_, err := BlockingCharge.SubmitAndWait(t.Context(), p.nodes[0], strconv.Itoa(callCount), false)
		return err == nil && stats.Events["result_deferred"] > 0 && stats.Node.Replicas[0].Copies == 3
	})
	submit(p.nodes[0])
	<-p.isBlocked
	_, p.formerLeaderIndex = p.waitForCaller(t, func(callkernel.Stats) bool { return true })
	for _, index := range []int{3, 4, 5, p.formerLeaderIndex} {
		require.NoError(t, p.networks[index].Close())
	}
	p.waitForCaller(t, func(stats callkernel.Stats) bool {
		isInherited = stats.Events["unconfirmed_call_inherited"] > 0
		return true
	})
	return isInherited
}

// RunWithUnconfirmedCall runs check once the call of submit, which must be BlockingCharge with the request true, is unconfirmed for good.
func RunWithUnconfirmedCall(t *testing.T, submit func(*testing.T, *callkernel.Node), check func(*testing.T, *ReplicatedPair)) {
	isInherited := false
	for attempt := 0; attempt < 5 && !isInherited; attempt++ {
		t.Run(strconv.Itoa(attempt), func(t *testing.T) {
			p := startReplicatedPair(t)
			if isInherited = p.inheritCall(t, func(node *callkernel.Node) { submit(t, node) }); isInherited {
				check(t, p)
			}
		})
	}
	require.True(t, isInherited, "no takeover has inherited the mark")
}
