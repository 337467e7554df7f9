package freight

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/examples/freight/platform"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/report"
)

const (
	// ChildCommand is the first argument of a child process. The second is the input of RunChild.
	ChildCommand = "freight-process"

	providerName   = "provider"
	sampleInterval = 100 * time.Millisecond
	drainSignal    = syscall.SIGUSR1
)

// messageFaults apply to every link for the whole run.
var messageFaults = netfault.Faults{
	Loss: 0.01, Duplication: 0.01, Reordering: 0.02, Capture: 0.005, Jitter: time.Millisecond, ReplayDelay: 5 * time.Second,
}

// childSpec describes one process of the platform.
type childSpec struct {
	Name      string
	Layout    deployment.Layout
	Addresses platform.Addresses
	Seed      uint64
}

// sample is the state of an instance's process, which prints it as a line of JSON.
type sample struct {
	IsStarted, IsDrained bool
	Counters             counters
}

type counters struct{ Syncs, Deliveries, Dropped, DuplicatesRefused int64 }

func (c *counters) add(other counters) {
	c.Syncs += other.Syncs
	c.Deliveries += other.Deliveries
	c.Dropped += other.Dropped
	c.DuplicatesRefused += other.DuplicatesRefused
}

// RunChild runs the provider or an instance until ctx ends.
func RunChild(ctx context.Context, encodedSpec string, output io.Writer) error {
	var spec childSpec
	if err := json.Unmarshal([]byte(encodedSpec), &spec); err != nil {
		return err
	}
	layout := spec.Layout
	if spec.Name == providerName {
		return platform.RunProvider(ctx, layout.DatabaseFile(spec.Name), spec.Addresses.Provider)
	}
	directory, err := callkernel.LoadDirectory(layout.DirectoryFile())
	if err != nil {
		return err
	}
	layer := netfault.New(netfault.Options{Seed: spec.Seed})
	layer.SetFaults(netfault.AllPeers, netfault.Outbound, messageFaults)
	environment := base.Environment{WrapNetwork: func(network base.Network) base.Network { return layer.Wrap(network, base.NewSystemScheduler()) }}
	k, err := callkernel.Open(base.WithEnvironment(ctx, environment), layout.BuildConfig(spec.Name, directory))
	if err != nil {
		return err
	}
	go writeSamples(ctx, k, layer, output)
	return platform.RunService(ctx, k, spec.Addresses)
}

// writeSamples also drains the kernel once the process receives drainSignal.
func writeSamples(ctx context.Context, k *callkernel.Kernel, layer *netfault.Layer, output io.Writer) {
	var isDrained atomic.Bool
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, drainSignal)
	go func() {
		<-signals
		isDrained.Store(k.Drain(ctx) == nil)
	}()
	for ; ; time.Sleep(sampleInterval) {
		current := sample{IsDrained: isDrained.Load()}
		stats, err := k.GetStats(ctx)
		current.IsStarted, current.Counters = stats.Started && stats.Mode == callkernel.ModeActive, counters{
			Syncs:             int64(stats.Storage.Syncs),
			Deliveries:        int64(stats.Events[report.EventCallReceived]),
			Dropped:           layer.GetCounters().Dropped,
			DuplicatesRefused: int64(stats.Events[report.EventDuplicateRefused]),
		}
		if err != nil || json.NewEncoder(output).Encode(current) != nil {
			return
		}
	}
}
