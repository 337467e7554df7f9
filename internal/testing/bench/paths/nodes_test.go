package paths

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
)

var replicaCount = flag.Int("replicas", 3, "number of nodes of each service, which all hold a copy of its instance")

// services are a caller and a callee with one instance each. All nodes run in this process, so its CPU time is that of
// both sides with their replicas.
type services struct {
	caller, callee *instance
	nodes          []*callkernel.Node
	// remoteNode is a node of the caller's service that does not run the instance, unless it is the only one.
	remoteNode *callkernel.Node
}

func startServices(b *testing.B) *services {
	layout := deployment.Layout(b.TempDir())
	var entries []directory.Instance
	for index := range *replicaCount {
		entries = append(entries,
			directory.Instance{Name: formatCallerName(index), Service: "caller"}, directory.Instance{Name: fmt.Sprint("callee-", index), Service: "callee"})
	}
	entries, release, err := layout.WriteLocal(entries)
	require.NoError(b, err)
	b.Cleanup(release)
	for index := range entries {
		entries[index].Shards = ""
	}
	require.NoError(b, layout.WriteDirectory(entries, []directory.Service{
		{Name: "caller", Instances: 1, Replicas: *replicaCount}, {Name: "callee", Instances: 1, Replicas: *replicaCount, Keyed: true},
	}))
	loaded, err := callkernel.LoadDirectory(layout.DirectoryFile())
	require.NoError(b, err)

	var nodes []*callkernel.Node
	b.Cleanup(func() { shutDownNodes(b, nodes) })
	for _, entry := range entries {
		node, err := callkernel.OpenNode(b.Context(), callkernel.NodeConfig{
			Name: entry.Name, DataDirectory: layout.InstanceFile(entry.Name, "data"), Directory: loaded,
			TLS: layout.BuildConfig(entry.Name, loaded).TLS, Logger: slog.New(slog.DiscardHandler),
			Setup: func(ctx context.Context, k *callkernel.Kernel) error { return (&instance{Kernel: k}).setUp(ctx) },
		})
		require.NoError(b, err)
		nodes = append(nodes, node)
	}
	for _, node := range nodes[:2] {
		kerneltest.InitService(b.Context(), b, node, loaded)
	}
	started := &services{nodes: nodes}
	started.caller, started.remoteNode = waitForInstance(b, nodes, "caller")
	started.callee, _ = waitForInstance(b, nodes, "callee")
	require.NoError(b, callAndCheck(b.Context(), started.caller, short, 0))
	return started
}

// waitForInstance returns the instance of service once all its copies are current, and another node of service if there is one.
func waitForInstance(b *testing.B, nodes []*callkernel.Node, service string) (running *instance, otherNode *callkernel.Node) {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node *callkernel.Node) bool { return node.GetStats().Service != service })
	kerneltest.WaitUntil(b, "the instance of "+service+" has all its copies", func() bool {
		for index, node := range nodes {
			if kernels := node.ListKernels(); len(kernels) > 0 && node.GetStats().Replicas[0].Copies == len(nodes) {
				running, otherNode = &instance{Kernel: kernels[0]}, nodes[(index+1)%len(nodes)]
			}
		}
		return running != nil
	})
	return running, otherNode
}

// countLogEntries sums the log indexes of both instances.
func (s *services) countLogEntries() (count uint64) {
	for _, node := range s.nodes {
		if replica := node.GetStats().Replicas[0]; replica.Running {
			count += replica.CommitIndex
		}
	}
	return count
}
