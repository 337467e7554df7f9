package freight

import (
	"context"
	"encoding/json"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/examples/freight/platform"
	"github.com/gulmarfreight/callkernel/examples/freight/provider"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/system"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/process"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/report"
)

const (
	// ChildCommand is the first argument of a child process. The second is the input of RunChild.
	ChildCommand = "freight-process"

	providerName   = "provider"
	sampleInterval = 100 * time.Millisecond
	// statsTimeout bounds the wait for a kernel that has lost its majority.
	statsTimeout = time.Second
	// The nightly schedule has a tick in each closingPeriod, so that every fault meets one.
	closingCron, closingPeriod = "* * * * * *", time.Second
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

// sample is the state of a node's process, which prints it as a line of JSON.
type sample struct {
	// IsStarted says that the node is open, and that the replicas which it holds have a leader.
	IsStarted bool
	// DatabasePaths maps each instance that the node runs to its file.
	DatabasePaths map[string]string
	// OpenWork counts their calls, runs and hooks, and their replicas that are not current.
	OpenWork int
	Counters counters
}

type counters struct{ Syncs, Deliveries, Dropped, DuplicatesRefused, Takeovers int64 }

func (c *counters) add(other counters) {
	c.Syncs += other.Syncs
	c.Deliveries += other.Deliveries
	c.Takeovers += other.Takeovers
	c.Dropped += other.Dropped
	c.DuplicatesRefused += other.DuplicatesRefused
}

// RunChild runs the provider or a node until ctx ends.
func RunChild(ctx context.Context, encodedSpec string, output io.Writer) error {
	var spec childSpec
	if err := json.Unmarshal([]byte(encodedSpec), &spec); err != nil {
		return err
	}
	layout := spec.Layout
	if spec.Name == providerName {
		return platform.RunProvider(ctx, layout.DatabaseFile(spec.Name), spec.Addresses)
	}
	directory, err := callkernel.LoadDirectory(layout.DirectoryFile())
	if err != nil {
		return err
	}
	s := &sampler{seed: spec.Seed, kernelCounters: make(map[*callkernel.Kernel]counters)}
	config, api := layout.BuildConfig(spec.Name, directory), provider.NewClient(spec.Addresses.Provider, spec.Name)
	environment := base.Environment{WrapInstanceNetwork: s.addFaults, RestartProofDirectory: process.GetMemoryDirectory()}
	node, err := callkernel.OpenNode(base.WithEnvironment(ctx, environment), callkernel.NodeConfig{
		Name: spec.Name, DataDirectory: layout.InstanceFile(spec.Name, "data"), Directory: directory, TLS: config.TLS,
		Setup: func(ctx context.Context, k *callkernel.Kernel) error {
			return platform.SetUpService(ctx, k, api, closingCron)
		},
	})
	if err == nil && directory.GetLock(node.GetStats().Service) == nil {
		err = deployment.InitService(ctx, node, directory)
	}
	if err != nil {
		return err
	}
	go func() {
		for json.NewEncoder(output).Encode(s.takeSample(ctx, node)) == nil {
			time.Sleep(sampleInterval)
		}
	}()
	return platform.RunNode(ctx, node, spec.Addresses)
}

// sampler keeps the counts of the kernels that have left the node.
type sampler struct {
	seed           uint64
	kernelCounters map[*callkernel.Kernel]counters

	mutex  sync.Mutex
	layers []*netfault.Layer
}

func (s *sampler) addFaults(_ string, network base.Network) base.Network {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	layer := netfault.New(netfault.Options{Seed: s.seed<<8 + uint64(len(s.layers))})
	layer.SetFaults(netfault.AllPeers, netfault.Outbound, messageFaults)
	s.layers = append(s.layers, layer)
	return layer.Wrap(network, system.NewScheduler())
}

func (s *sampler) takeSample(ctx context.Context, node *callkernel.Node) sample {
	ctx, cancel := context.WithTimeout(ctx, statsTimeout)
	defer cancel()
	nodeStats := node.GetStats()
	current := sample{
		IsStarted: len(nodeStats.Replicas) > 0 && !slices.ContainsFunc(nodeStats.Replicas, func(replica callkernel.ReplicaStats) bool {
			return replica.Leader == ""
		}),
		DatabasePaths: make(map[string]string),
		Counters:      counters{Syncs: int64(nodeStats.Syncs), Takeovers: int64(nodeStats.Takeovers)},
	}
	for _, replica := range nodeStats.Replicas {
		if replica.Running {
			current.OpenWork += max(replica.DesiredCopies-replica.Copies, 0)
		}
	}
	for _, k := range node.ListKernels() {
		stats, err := k.GetStats(ctx)
		if err != nil || stats.Mode == callkernel.ModeWaiting {
			continue
		}
		current.DatabasePaths[k.Instance().Name] = k.Config().Path
		current.OpenWork += stats.PendingHooks
		for _, method := range stats.Methods {
			current.OpenWork += method.BacklogCalls + method.BoundCalls + method.InDoubtCalls + method.OpenRuns + method.FailingHooks
		}
		s.kernelCounters[k] = counters{
			Syncs:             int64(stats.Storage.Syncs),
			Deliveries:        int64(stats.Events[report.EventCallReceived]),
			DuplicatesRefused: int64(stats.Events[report.EventDuplicateRefused]),
		}
	}
	for _, last := range s.kernelCounters {
		current.Counters.add(last)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, layer := range s.layers {
		current.Counters.Dropped += layer.GetCounters().Dropped
	}
	return current
}
