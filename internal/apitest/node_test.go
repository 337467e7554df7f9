package apitest_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

// nodeService is the service "payments", whose nodes call its own method charge.
type nodeService struct {
	t       *testing.T
	ctx     context.Context
	configs []callkernel.NodeConfig
	nodes   []*callkernel.Node
}

func newNodeService(t *testing.T, nodeCount int, service callkernel.Service) *nodeService {
	t.Parallel()
	return newSerialNodeService(t, nodeCount, service)
}

func newSerialNodeService(t *testing.T, nodeCount int, service callkernel.Service) *nodeService {
	ctx, cancel := context.WithTimeout(t.Context(), kerneltest.Timeout)
	t.Cleanup(cancel)
	s := &nodeService{t: t, ctx: ctx, nodes: make([]*callkernel.Node, nodeCount)}
	var entries []callkernel.Instance
	for index := range nodeCount {
		entries = append(entries, callkernel.Instance{Name: fmt.Sprint("payments-", index), Service: "payments", Address: kerneltest.ReserveAddress(t)})
	}
	service.Name = "payments"
	directory, err := callkernel.NewDirectoryWithServices([]callkernel.Service{service}, entries...)
	require.NoError(t, err)
	for _, entry := range entries {
		s.configs = append(s.configs, callkernel.NodeConfig{
			Name: entry.Name, DataDirectory: t.TempDir(), Directory: directory, Insecure: true, Development: true, Setup: setUpCharges,
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)), ShutdownGracePeriod: time.Millisecond,
		})
	}
	t.Cleanup(func() {
		for _, node := range s.nodes {
			if node != nil && node.Err() == nil {
				kerneltest.ShutDownAtOnce(t, node.ShutdownForRestart)
			}
		}
	})
	return s
}

// setUpCharges registers a handler that stores its request, and returns how often the instance has stored it.
func setUpCharges(ctx context.Context, k *callkernel.Kernel) error {
	charge.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, amount int) (count int, err error) {
		if _, err := tx.ExecContext(ctx, `INSERT INTO charges VALUES (?)`, amount); err != nil {
			return 0, err
		}
		return count, tx.QueryRowContext(ctx, `SELECT count(*) FROM charges WHERE amount = ?`, amount).Scan(&count)
	})
	refund.Handle(k, func(ctx context.Context, _ *callkernel.Run, _ int) (intCommit, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	})
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS charges (amount INTEGER)`)
		return err
	})
}

func (s *nodeService) startNode(index int) *callkernel.Node {
	s.t.Helper()
	node, err := callkernel.OpenNode(s.ctx, s.configs[index])
	require.NoError(s.t, err)
	s.nodes[index] = node
	return node
}

func (s *nodeService) startAllNodes() {
	for index := range s.nodes {
		s.startNode(index)
	}
}

func (s *nodeService) waitUntil(description string, isSatisfied func() bool) {
	s.t.Helper()
	for !isSatisfied() {
		if s.ctx.Err() != nil {
			for _, node := range s.nodes {
				s.t.Logf("%+v", node.GetStats())
			}
			require.FailNow(s.t, "timed out waiting until "+description)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// waitForKernelCounts waits until each node runs its element of expectedCounts instances, each with copyCount copies.
func (s *nodeService) waitForKernelCounts(copyCount int, expectedCounts ...int) {
	s.t.Helper()
	s.waitUntil(fmt.Sprint("the nodes run ", expectedCounts), func() bool {
		for index, node := range s.nodes {
			lacksCopies := func(replica callkernel.ReplicaStats) bool { return replica.Running && replica.Copies != copyCount }
			if len(node.ListKernels()) != expectedCounts[index] || slices.ContainsFunc(node.GetStats().Replicas, lacksCopies) {
				return false
			}
		}
		return true
	})
}

// chargeAmount returns how many rows the owner of amount has for it, after a call with idempotencyKey.
func (s *nodeService) chargeAmount(nodeIndex int, idempotencyKey string, amount int) int {
	s.t.Helper()
	id, err := charge.Submit(s.ctx, s.nodes[nodeIndex], idempotencyKey, amount, callkernel.WithRoutingKey(fmt.Sprint(amount)))
	require.NoError(s.t, err)
	count, err := charge.WaitAt(s.ctx, s.nodes[nodeIndex], id)
	require.NoError(s.t, err)
	return count
}

func TestShutdownHandsInstancesOverWithTheirRows(t *testing.T) {
	s := newNodeService(t, 3, callkernel.Service{Instances: 6, Keyed: true})
	s.startAllNodes()
	s.waitForKernelCounts(3, 2, 2, 2)
	for amount := range 20 {
		assert.Equal(t, 1, s.chargeAmount(amount%3, fmt.Sprint("first-", amount), amount))
	}
	moved := s.nodes[0].ListKernels()[0]
	require.NoError(t, s.nodes[0].Shutdown(s.ctx))
	require.ErrorIs(t, moved.Update(s.ctx, func(context.Context, *callkernel.Tx) error { return nil }), callkernel.ErrMoved)
	for amount := range 20 {
		assert.Equal(t, 1, s.chargeAmount(1+amount%2, fmt.Sprint("first-", amount), amount), "a resubmission")
		assert.Equal(t, 2, s.chargeAmount(1+amount%2, fmt.Sprint("second-", amount), amount))
	}

	require.NoError(t, os.RemoveAll(s.configs[0].DataDirectory))
	s.startNode(0)
	s.waitForKernelCounts(3, 2, 2, 2)
	for amount := range 20 {
		assert.Equal(t, 3, s.chargeAmount(0, fmt.Sprint("third-", amount), amount))
	}
}

func TestAnyNodeWatchesAndCancelsCall(t *testing.T) {
	s := newNodeService(t, 3, callkernel.Service{Instances: 1})
	s.startAllNodes()
	id, err := refund.Submit(s.ctx, s.nodes[0], "key", 1)
	require.NoError(t, err)
	_, err = refund.Submit(s.ctx, s.nodes[1], "key", 2)
	require.ErrorIs(t, err, callkernel.ErrIdempotencyConflict)
	for _, node := range s.nodes {
		_, err = node.GetStatus(s.ctx, callkernel.CallID{Epoch: 1, Counter: 1})
		require.ErrorIs(t, err, callkernel.ErrUnknownCall)
	}
	var cancelID callkernel.CancelID
	for status, err := range s.nodes[1].WatchStatus(s.ctx, id) {
		require.NoError(t, err)
		if status.State == callkernel.StateRunning && !status.CancelRequested {
			cancelID, err = s.nodes[2].Cancel(s.ctx, id)
			require.NoError(t, err)
		}
	}
	for _, node := range s.nodes {
		outcome, err := node.WaitCancel(s.ctx, cancelID)
		require.NoError(t, err)
		assert.Equal(t, stoppedOutcome, outcome)
		_, err = refund.WaitAt(s.ctx, node, id)
		require.ErrorIs(t, err, callkernel.ErrCancelled)
	}
}

func TestOlderSchemaVersionNeverRunsMigratedInstance(t *testing.T) {
	s := newNodeService(t, 3, callkernel.Service{})
	s.startAllNodes()
	s.waitForKernelCounts(3, 1, 1, 1)
	_, err := charge.Submit(s.ctx, s.nodes[0], "key", 1)
	require.ErrorContains(t, err, `Submit needs "instances" or "shards"`)
	require.NoError(t, s.nodes[0].Shutdown(s.ctx))
	s.configs[0].SchemaVersion = 1
	s.startNode(0)
	s.waitForKernelCounts(3, 1, 1, 1)
	require.NoError(t, s.nodes[0].Shutdown(s.ctx))
	s.waitUntil("a node explains why payments-0 waits", func() bool {
		return slices.ContainsFunc(s.nodes[1].GetStats().Replicas, func(replica callkernel.ReplicaStats) bool {
			return strings.HasPrefix(replica.Problem, "The instance has schema version 1, but this node has 0. Deploy a build with SchemaVersion 1")
		})
	})
	assert.Len(t, slices.Concat(s.nodes[1].ListKernels(), s.nodes[2].ListKernels()), 2)

	require.NoError(t, s.nodes[1].Shutdown(s.ctx))
	s.configs[1].SchemaVersion = 1
	s.startNode(0)
	s.startNode(1)
	s.waitForKernelCounts(3, 1, 1, 1)
}

func TestFailedSetupGivesInstanceToAnotherNode(t *testing.T) {
	s := newNodeService(t, 3, callkernel.Service{})
	var isBroken atomic.Bool
	isBroken.Store(true)
	s.configs[0].SchemaVersion, s.configs[0].Setup = 1, func(ctx context.Context, k *callkernel.Kernel) error {
		if isBroken.Load() {
			return errors.New("the migration is wrong")
		}
		return setUpCharges(ctx, k)
	}
	s.startAllNodes()
	s.waitUntil("the others run all instances", func() bool { return len(s.nodes[1].ListKernels())+len(s.nodes[2].ListKernels()) == 3 })
	isBroken.Store(false)
	s.waitUntil("the node runs its instance", func() bool { return len(s.nodes[0].ListKernels()) > 0 })
}

func TestSingleNodeCommitsThroughItsLog(t *testing.T) {
	s := newNodeService(t, 1, callkernel.Service{})
	k, err := s.startNode(0).GetKernel(s.ctx)
	require.NoError(t, err)
	assert.Equal(t, filepath.Join(s.configs[0].DataDirectory, "payments-0.db"), k.Config().Path)
	assert.Equal(t, 1, s.chargeAmount(0, "key", 1))
	assert.Positive(t, s.nodes[0].GetStats().Syncs)
	_, err = callkernel.OpenNode(s.ctx, s.configs[0])
	require.ErrorIs(t, err, callkernel.ErrDatabaseLocked)
}

func TestChangedInstanceCountIsRefused(t *testing.T) {
	s := newNodeService(t, 1, callkernel.Service{Instances: 2, Keyed: true})
	s.startAllNodes()
	s.waitForKernelCounts(1, 2)
	config, changed := s.configs[0], []callkernel.Service{{Name: "payments", Instances: 3, Keyed: true, Replicas: 1}}
	entries := config.Directory.ListInstances()
	const expectedText = `it sets "instances: 3" and "keyed: true", which cannot change; set "instances: 2"`
	require.ErrorContains(t, config.Directory.ReplaceWithServices(changed, entries...), expectedText)
	require.NoError(t, s.nodes[0].Shutdown(s.ctx))
	var err error
	config.Directory, err = callkernel.NewDirectoryWithServices(changed, entries...)
	require.NoError(t, err)
	_, err = callkernel.OpenNode(s.ctx, config)
	require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
	assert.ErrorContains(t, err, expectedText)
}

func TestOpenNodeRejectsInvalidConfig(t *testing.T) {
	s := newNodeService(t, 1, callkernel.Service{})
	for expectedText, change := range map[string]func(*callkernel.NodeConfig){
		"DataDirectory is empty":    func(c *callkernel.NodeConfig) { c.DataDirectory = "" },
		"are only for Open":         func(c *callkernel.NodeConfig) { c.Path = "payments.db" },
		"Setup is nil":              func(c *callkernel.NodeConfig) { c.Setup = nil },
		"SchemaVersion is negative": func(c *callkernel.NodeConfig) { c.SchemaVersion = -1 },
		"is not in the directory":   func(c *callkernel.NodeConfig) { c.Name = "other" },
		`in service "payments"`:     func(c *callkernel.NodeConfig) { c.Service = "booking" },
		`node name "../a"`:          func(c *callkernel.NodeConfig) { c.Name = "../a" },
	} {
		config := s.configs[0]
		change(&config)
		_, err := callkernel.OpenNode(s.ctx, config)
		require.ErrorIs(t, err, callkernel.ErrInvalidArgument)
		assert.ErrorContains(t, err, expectedText)
	}
}
