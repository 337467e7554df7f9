package admin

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
	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// blockingCharge blocks its callee's writer if its request is true.
var blockingCharge = callkernel.NewMethod[bool, bool]("payments", "charge", callkernel.WithOptionalRoutingKey())

// replicatedPair has three nodes of the service web, followed by three of payments. No mark expires.
type replicatedPair struct {
	nodes    []*callkernel.Node
	networks []base.Network
	// isBlocked receives a value from each handler that blocks.
	isBlocked chan struct{}
}

func startReplicatedPair(t *testing.T) *replicatedPair {
	var entries []callkernel.Instance
	for index, service := range []string{"web", "web", "web", "payments", "payments", "payments"} {
		entries = append(entries, callkernel.Instance{Name: fmt.Sprint(service, "-", index), Service: service, Address: kerneltest.ReserveAddress(t)})
	}
	services := []callkernel.Service{{Name: "web", Instances: 1}, {Name: "payments", Instances: 1}}
	directory, err := callkernel.NewDirectoryWithServices(services, entries...)
	require.NoError(t, err)
	p := &replicatedPair{networks: make([]base.Network, len(entries)), isBlocked: make(chan struct{}, len(entries))}
	setUp := func(_ context.Context, k *callkernel.Kernel) error {
		if k.Instance().Service == "payments" {
			blockingCharge.HandleTx(k, func(_ context.Context, _ *callkernel.Tx, blocks bool) (bool, error) {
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

// waitForCaller returns the kernel of web and the index of its node, which is not excludedIndex, once isExpected accepts its statistics.
func (p *replicatedPair) waitForCaller(t *testing.T, excludedIndex int, isExpected func(callkernel.Stats) bool) (k *callkernel.Kernel, index int) {
	kerneltest.WaitUntil(t, "a node runs the caller", func() bool {
		index = slices.IndexFunc(p.nodes[:3], func(node *callkernel.Node) bool {
			kernels := node.ListKernels()
			if len(kernels) == 0 || excludedIndex >= 0 && node == p.nodes[excludedIndex] {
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

// cancelAfterTakeover cancels a call that the callee has not answered. It reports false if a planned move has cleared the call's mark.
func cancelAfterTakeover(t *testing.T) (result adminapi.CancelResult, isInherited bool) {
	p, callCount := startReplicatedPair(t), 0
	p.waitForCaller(t, -1, func(stats callkernel.Stats) bool { // Marks need both format gates.
		callCount++
		_, err := blockingCharge.SubmitAndWait(t.Context(), p.nodes[0], strconv.Itoa(callCount), false)
		return err == nil && stats.Events["result_deferred"] > 0 && stats.Node.Replicas[0].Copies == 3
	})
	id, err := blockingCharge.Submit(t.Context(), p.nodes[0], "blocked", true)
	require.NoError(t, err)
	<-p.isBlocked
	_, leaderIndex := p.waitForCaller(t, -1, func(callkernel.Stats) bool { return true })
	for _, index := range []int{3, 4, 5, leaderIndex} {
		require.NoError(t, p.networks[index].Close())
	}
	p.waitForCaller(t, leaderIndex, func(stats callkernel.Stats) bool {
		isInherited = stats.Events["unconfirmed_call_inherited"] > 0
		return true
	})
	kerneltest.WaitUntil(t, "the cancel is committed", func() bool {
		k, _ := p.waitForCaller(t, leaderIndex, func(callkernel.Stats) bool { return true })
		results, err := controller{kernel: k}.CancelCalls(t.Context(), adminapi.CancelRequest{CallIDs: []base.CallID{id}})
		if err == nil {
			result = results[0]
		}
		return err == nil
	})
	return result, isInherited
}

func TestCancelLabelsUnconfirmedCallAndDoesNotWaitForCallee(t *testing.T) {
	isInherited := false
	for attempt := 0; attempt < 5 && !isInherited; attempt++ {
		t.Run(strconv.Itoa(attempt), func(t *testing.T) {
			var result adminapi.CancelResult
			result, isInherited = cancelAfterTakeover(t)
			require.Equal(t, adminapi.CancelRequested, result.Outcome)
			require.True(t, result.Unconfirmed || !isInherited)
		})
	}
	require.True(t, isInherited, "no takeover has inherited the mark")
}
