package integration_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/dnsserver"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
)

var (
	listedLedger     = callkernel.Service{Instances: 4, Keyed: true}
	discoveredLedger = callkernel.Service{Instances: 4, Keyed: true, DNS: "set by newLedgerService"}
)

// recordEntry stores its request, and returns how many rows the instance has for it.
var recordEntry = callkernel.NewMethod[int, int]("ledger", "record")

// ledgerService is the service "ledger". Node i listens on 127.0.0.(2+i), and all share one port.
type ledgerService struct {
	t         *testing.T
	ctx       context.Context
	settings  callkernel.Service
	port      string
	directory *callkernel.Directory
	// otherEntries are the listed nodes of other services.
	otherEntries []callkernel.Instance
	configs      []callkernel.NodeConfig
	nodes        []*callkernel.Node

	mutex sync.Mutex
	// published is the answer of DNS.
	published []netip.Addr
}

func getLedgerHost(index int) netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, byte(2 + index)}) }

func makeIndexes(count int) (indexes []int) {
	for index := range count {
		indexes = append(indexes, index)
	}
	return indexes
}

// newLedgerService returns stopped, unpublished nodes, which set Development until startWithInit. With any settings.DNS,
// they are found through a DNS server of the test.
func newLedgerService(t *testing.T, nodeCount int, settings callkernel.Service) *ledgerService {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has several loopback addresses by default")
	}
	_, port, _ := net.SplitHostPort(kerneltest.ReserveAddress(t))
	return newLedgerServiceOnPort(t, nodeCount, settings, port)
}

func newLedgerServiceOnPort(t *testing.T, nodeCount int, settings callkernel.Service, port string) *ledgerService {
	ctx, cancel := context.WithTimeout(t.Context(), kerneltest.Timeout)
	t.Cleanup(cancel)
	s := &ledgerService{t: t, ctx: ctx, settings: settings, port: port, directory: new(callkernel.Directory), nodes: make([]*callkernel.Node, nodeCount)}
	server, err := dnsserver.Start(func(string) []netip.Addr {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return slices.Clone(s.published)
	})
	require.NoError(t, err)
	t.Cleanup(server.Close)
	if s.settings.Name = "ledger"; settings.DNS != "" {
		s.settings.DNS = "ledger.test.:" + port
		require.NoError(t, s.directory.ReplaceWithServices([]callkernel.Service{s.settings}))
	}
	for index := range nodeCount {
		s.configs = append(s.configs, callkernel.NodeConfig{
			Name: fmt.Sprint("ledger-", index), Service: "ledger", DataDirectory: t.TempDir(), Directory: s.directory, Insecure: true,
			ListenAddress: net.JoinHostPort(getLedgerHost(index).String(), port), Resolver: dnsserver.NewResolver(server.GetAddress()),
			Setup: setUpLedger, Logger: slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})),
			ShutdownGracePeriod: time.Millisecond, Development: true,
		})
	}
	t.Cleanup(func() { s.abortNodes(makeIndexes(nodeCount)...) })
	return s
}

// reduceTimeoutGrowth is for a test that waits for timeouts of the nodes, and tolerates failovers. By default, a busy
// machine that delays a tick by 15 ms makes them 9 times as long.
func (s *ledgerService) reduceTimeoutGrowth() {
	s.ctx = base.WithEnvironment(s.ctx, base.Environment{AdjustLimits: func(limits *base.Limits) { limits.Replication.TimeoutPerQueueingDelay = 15 }})
}

func setUpLedger(ctx context.Context, k *callkernel.Kernel) error {
	recordEntry.HandleTx(k, func(ctx context.Context, tx *callkernel.Tx, amount int) (rowCount int, err error) {
		if _, err := tx.ExecContext(ctx, `INSERT INTO entries VALUES (?)`, amount); err != nil {
			return 0, err
		}
		return rowCount, tx.QueryRowContext(ctx, `SELECT count(*) FROM entries WHERE amount = ?`, amount).Scan(&rowCount)
	})
	return k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
		_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS entries (amount INTEGER)`)
		return err
	})
}

// publishNodes makes indexes the nodes of the directory or of DNS.
func (s *ledgerService) publishNodes(indexes ...int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.published = nil
	for _, index := range indexes {
		s.published = append(s.published, getLedgerHost(index))
	}
	s.listNodesIn(s.directory, indexes...)
}

func (s *ledgerService) listNodesIn(directory *callkernel.Directory, indexes ...int) {
	entries := slices.Clone(s.otherEntries)
	for _, index := range indexes {
		if s.settings.DNS == "" {
			config := s.configs[index]
			entries = append(entries, callkernel.Instance{Name: config.Name, Service: "ledger", Address: config.ListenAddress})
		}
	}
	services := []callkernel.Service{s.settings}
	if len(s.otherEntries) == 1 {
		services = append(services, callkernel.Service{Name: s.otherEntries[0].Service, Replicas: 1})
	}
	require.NoError(s.t, directory.ReplaceWithServices(services, entries...))
}

func (s *ledgerService) startNodes(indexes ...int) {
	s.t.Helper()
	for _, index := range indexes {
		var err error
		s.nodes[index], err = callkernel.OpenNode(s.ctx, s.configs[index])
		require.NoError(s.t, err)
	}
}

// startNodeWithFullDisk starts a node that cannot write a database until restoreWrites is called.
func (s *ledgerService) startNodeWithFullDisk(index int) (restoreWrites func()) {
	s.t.Helper()
	var hasSpace atomic.Bool
	ctx := base.WithEnvironment(s.ctx, base.Environment{FileHooks: base.FileHooks{BeforeWrite: func(path string, _ int64, _ int) error {
		if strings.HasPrefix(filepath.Base(path), "ledger.") && !hasSpace.Load() {
			return syscall.ENOSPC
		}
		return nil
	}}})
	var err error
	s.nodes[index], err = callkernel.OpenNode(ctx, s.configs[index])
	require.NoError(s.t, err)
	return func() { hasSpace.Store(true) }
}

// startWithInit performs the documented first start on indexes.
func (s *ledgerService) startWithInit(indexes ...int) {
	s.t.Helper()
	s.setDevelopment(false)
	s.publishNodes(indexes...)
	s.startNodes(indexes...)
	s.initLedger(indexes[0])
}

// formService is startWithInit for a service with an instance count, and waits for all copies.
func (s *ledgerService) formService(indexes ...int) {
	s.t.Helper()
	s.startWithInit(indexes...)
	s.waitForCopies(min(len(indexes), 3))
}

func (s *ledgerService) setDevelopment(isDevelopment bool) {
	for index := range s.configs {
		s.configs[index].Development = isDevelopment
	}
}

// initLedger runs InitService on the node at index, and applies the lock.
func (s *ledgerService) initLedger(index int) (lock []byte) {
	s.t.Helper()
	directories := []*callkernel.Directory{s.directory}
	for _, config := range s.configs {
		directories = append(directories, config.Directory)
	}
	return kerneltest.InitService(s.ctx, s.t, s.nodes[index], directories...)
}

// shutDownNodes calls Shutdown concurrently, and returns the results in the order of indexes.
func (s *ledgerService) shutDownNodes(ctx context.Context, indexes ...int) []error {
	results := make([]error, len(indexes))
	var tasks sync.WaitGroup
	for position, index := range indexes {
		if node := s.nodes[index]; node != nil {
			tasks.Go(func() { results[position] = node.Shutdown(ctx) })
			s.nodes[index] = nil
		}
	}
	tasks.Wait()
	return results
}

// abortNodes stops nodes without giving them the time to move anything.
func (s *ledgerService) abortNodes(indexes ...int) {
	ended, cancel := context.WithCancel(s.ctx)
	cancel()
	s.shutDownNodes(ended, indexes...)
}

func (s *ledgerService) deleteDisk(index int) {
	require.NoError(s.t, os.RemoveAll(s.configs[index].DataDirectory))
}

func (s *ledgerService) listStats() (stats []callkernel.NodeStats) {
	for _, node := range s.nodes {
		if node != nil {
			stats = append(stats, node.GetStats())
		}
	}
	return stats
}

func (s *ledgerService) waitUntil(description string, isSatisfied func() bool) {
	s.t.Helper()
	for !isSatisfied() {
		require.NoError(s.t, s.ctx.Err(), "waiting until %s: %+v", description, s.listStats())
		time.Sleep(20 * time.Millisecond)
	}
}

// requireFor requires that isSatisfied stays true for duration.
func (s *ledgerService) requireFor(duration time.Duration, description string, isSatisfied func() bool) {
	s.t.Helper()
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
		require.True(s.t, isSatisfied(), "%s: %+v", description, s.listStats())
	}
}

func (s *ledgerService) countReplicas(matches func(callkernel.ReplicaStats) bool) (count int) {
	for _, stats := range s.listStats() {
		count += len(slices.DeleteFunc(stats.Replicas, func(replica callkernel.ReplicaStats) bool { return !matches(replica) }))
	}
	return count
}

func isAnyReplica(callkernel.ReplicaStats) bool { return true }

func hasReplicaData(replica callkernel.ReplicaStats) bool { return replica.HasData }

func (s *ledgerService) countKernels() (count int) {
	for _, node := range s.nodes {
		if node != nil {
			count += len(node.ListKernels())
		}
	}
	return count
}

// waitForCopies waits until every instance runs with exactly copyCount copies.
func (s *ledgerService) waitForCopies(copyCount int) {
	s.t.Helper()
	instanceCount := s.settings.Instances
	s.waitUntil(fmt.Sprint("each instance has ", copyCount, " copies"), func() bool {
		return s.countKernels() == instanceCount && s.countReplicas(hasReplicaData) == copyCount*instanceCount &&
			s.countReplicas(func(replica callkernel.ReplicaStats) bool { return replica.Running && replica.Copies == copyCount }) == instanceCount
	})
}

// recordEntries makes a call for each of several routing keys, and requires that each key then has expectedRowCount rows.
// Calls with the same expectedRowCount have the same idempotency keys.
func (s *ledgerService) recordEntries(expectedRowCount int) {
	s.t.Helper()
	node := s.nodes[slices.IndexFunc(s.nodes, func(node *callkernel.Node) bool { return node != nil })]
	for amount := range 16 {
		id, err := recordEntry.Submit(s.ctx, node, fmt.Sprint(expectedRowCount, "-", amount), amount, callkernel.WithRoutingKey(fmt.Sprint(amount)))
		require.NoError(s.t, err, "%+v", s.listStats())
		rowCount, err := recordEntry.WaitAt(s.ctx, node, id)
		require.NoError(s.t, err)
		require.Equal(s.t, expectedRowCount, rowCount, "routing key %d", amount)
	}
}
