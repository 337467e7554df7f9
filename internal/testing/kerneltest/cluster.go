// Package kerneltest runs real kernels inside a test process, on loopback sockets and temporary
// database files. Its functions fail the test on an unexpected error.
package kerneltest

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

// Timeout bounds the life of a cluster and every wait. Only a failing test reaches it.
const Timeout = slowdownFactor * 90 * time.Second

// Cluster is a set of nodes that share a directory.
type Cluster struct {
	Directory *callkernel.Directory
	// Nodes are in order of creation.
	Nodes []*Node
	// Context ends after Timeout or with the test.
	Context context.Context

	tb testing.TB
}

// NewCluster creates one stopped node for each name of the form SERVICE-NUMBER, and splits each
// service's shards evenly.
func NewCluster(tb testing.TB, names ...string) *Cluster {
	tb.Helper()
	ctx, cancel := context.WithTimeout(tb.Context(), Timeout)
	tb.Cleanup(cancel)
	cluster := &Cluster{Directory: new(callkernel.Directory), Context: ctx, tb: tb}
	for _, name := range names {
		cluster.AddNode(name)
	}
	require.NoError(tb, cluster.Directory.Replace(callkernel.AssignShards(cluster.Directory.ListInstances()...)...))
	return cluster
}

// AddNode creates a stopped node and adds it to the directory, without shards. Its instance has one copy.
func (c *Cluster) AddNode(name string) *Node {
	c.tb.Helper()
	instance := callkernel.Instance{Name: name, Service: name[:strings.LastIndex(name, "-")], Address: ReserveAddress(c.tb)}
	services := c.Directory.ListServices()
	if !slices.ContainsFunc(services, func(service callkernel.Service) bool { return service.Name == instance.Service }) {
		services = append(services, callkernel.Service{Name: instance.Service, Replicas: 1})
	}
	require.NoError(c.tb, c.Directory.ReplaceWithServices(services, append(c.Directory.ListInstances(), instance)...))
	node := &Node{Cluster: c, Address: instance.Address, Config: callkernel.Config{
		Instance:            name,
		Path:                filepath.Join(c.tb.TempDir(), name+".db"),
		Directory:           c.Directory,
		Insecure:            true,
		Development:         true,
		Logger:              slog.New(slog.NewTextHandler(c.tb.Output(), nil)),
		ShutdownGracePeriod: time.Millisecond,
	}}
	c.Nodes = append(c.Nodes, node)
	c.tb.Cleanup(node.Stop)
	return node
}

// Start starts every node and waits until all are active.
func (c *Cluster) Start() {
	c.tb.Helper()
	for _, node := range c.Nodes {
		node.Start()
	}
	for _, node := range c.Nodes {
		require.NoError(c.tb, node.Kernel.WaitActive(c.Context))
	}
}

// Node is an instance that can be stopped and started again on the same database and address.
// Changes to Config, Environment and Register apply from the next start.
type Node struct {
	Cluster     *Cluster
	Address     string
	Config      callkernel.Config
	Environment base.Environment
	// Register, if set, creates tables and registers handlers before each Kernel.Start.
	Register func(k *callkernel.Kernel)
	// Kernel is the kernel of the latest successful Open.
	Kernel *callkernel.Kernel
}

// Open opens the kernel without starting it.
func (n *Node) Open() error {
	kernel, err := callkernel.Open(base.WithEnvironment(n.Cluster.Context, n.Environment), n.Config)
	if err == nil {
		n.Kernel = kernel
	}
	return err
}

// OpenAndGetFence returns the error of Open. Only if Open has waited until its documented timeout, as on a stalled machine, it returns
// the error with which the kernel then stops.
func (n *Node) OpenAndGetFence() error {
	const openTimeout = time.Second
	previous, startTime := n.Kernel, time.Now()
	if err := n.Open(); err != nil || time.Since(startTime) < openTimeout {
		return err
	}
	select {
	case <-n.Kernel.Done():
	case <-n.Cluster.Context.Done():
	}
	opened := n.Kernel
	n.Kernel = previous
	return opened.Shutdown(context.Background())
}

// Start opens the kernel, calls Register and starts the kernel.
func (n *Node) Start() {
	n.Cluster.tb.Helper()
	require.NoError(n.Cluster.tb, n.Open())
	if n.Register != nil {
		n.Register(n.Kernel)
	}
	require.NoError(n.Cluster.tb, n.Kernel.Start(n.Cluster.Context))
}

// StartConfirmed is Start for a single copy that is not to wait for unresponsive peers.
func (n *Node) StartConfirmed() {
	n.Cluster.tb.Helper()
	n.Start()
	require.NoError(n.Cluster.tb, n.Kernel.ConfirmInstance(n.Cluster.Context, n.Config.Instance))
}

// Stop shuts the kernel down. It fails the test if the kernel had stopped because of a failure, so
// a test that expects one calls Kernel.Shutdown itself and sets Kernel to nil.
func (n *Node) Stop() {
	n.Cluster.tb.Helper()
	if n.Kernel != nil {
		require.NoError(n.Cluster.tb, n.Kernel.Shutdown(context.Background()))
	}
}

// Restart is Stop followed by Start.
func (n *Node) Restart() {
	n.Cluster.tb.Helper()
	n.Stop()
	n.Start()
}
