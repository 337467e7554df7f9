package paths

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/kerneltest"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
)

// BenchmarkNewKeyedService forms a service on three nodes, and makes its first calls from an instance of another service. It reports
// the memory of all nodes together, so run each size alone, with -benchtime 1x.
func BenchmarkNewKeyedService(b *testing.B) {
	for _, instanceCount := range []int{128, 256, 1024} {
		b.Run(fmt.Sprint("instances=", instanceCount), func(b *testing.B) { measureNewKeyedService(b, instanceCount) })
	}
}

func measureNewKeyedService(b *testing.B, instanceCount int) {
	const callCount, concurrency, idleTime = 3000, 64, 5 * time.Second
	entries := []callkernel.Instance{{Name: "caller-0", Service: "caller", Address: kerneltest.ReserveAddress(b)}}
	for index := range 3 {
		entries = append(entries, callkernel.Instance{Name: fmt.Sprint("callee-", index), Service: "callee", Address: kerneltest.ReserveAddress(b)})
	}
	directory := new(callkernel.Directory)
	services := []callkernel.Service{{Name: "caller", Replicas: 1}, {Name: "callee", Instances: instanceCount, Keyed: true}}
	require.NoError(b, directory.ReplaceWithServices(services, entries...))

	startedAt := time.Now()
	var nodes []*callkernel.Node
	for _, entry := range entries {
		node, err := callkernel.OpenNode(b.Context(), callkernel.NodeConfig{
			Name: entry.Name, DataDirectory: filepath.Join(b.TempDir(), "data"), Directory: directory, Insecure: true, Logger: slog.New(slog.DiscardHandler),
			Setup: func(ctx context.Context, k *callkernel.Kernel) error {
				if entry.Service == "callee" {
					short.HandleTx(k, insertRow)
				}
				return (&instance{Kernel: k}).exec(ctx, "CREATE TABLE IF NOT EXISTS effects (value INTEGER)")
			},
		})
		require.NoError(b, err)
		nodes = append(nodes, node)
	}
	defer shutDownNodes(b, nodes)
	for _, node := range nodes[:2] {
		kerneltest.InitService(b.Context(), b, node, directory)
	}
	caller, err := nodes[0].GetKernel(b.Context())
	require.NoError(b, err)

	group, ctx := errgroup.WithContext(b.Context())
	group.SetLimit(concurrency)
	for value := range callCount {
		group.Go(func() error {
			return callAndCheck(ctx, &instance{Kernel: caller}, short, value, callkernel.WithRoutingKey(strconv.Itoa(value)))
		})
	}
	require.NoError(b, group.Wait())
	b.ReportMetric(time.Since(startedAt).Seconds(), "form-and-call-s")
	b.ReportMetric(process.GetOwnUsage().CPU.Seconds(), "cpu-s")

	time.Sleep(settlingTime)
	startCPU := process.GetOwnUsage().CPU
	time.Sleep(idleTime)
	b.ReportMetric(100*(process.GetOwnUsage().CPU-startCPU).Seconds()/idleTime.Seconds(), "idle-core-%")
	b.ReportMetric(float64(process.GetOwnUsage().PeakRSSBytes>>20), "peak-rss-MiB")
}

func shutDownNodes(b *testing.B, nodes []*callkernel.Node) {
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return node.Shutdown(context.Background()) })
	}
	require.NoError(b, group.Wait())
}
