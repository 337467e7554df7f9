// Package cluster runs production kernels on a simulated world, restarts them when they exit, and
// injects faults. It knows no application: packages sim and callkerneltest each supply their own.
package cluster

import (
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// Cluster is a set of instances on one network.
type Cluster struct {
	*world.World
	Network   *network.Network
	Instances []*Instance
	// Counters holds the totals of injected faults and of the kernels' protocol events. It is complete
	// after Close.
	Counters map[string]uint64
	// AdjustLimits, if set, changes the limits of each kernel that opens.
	AdjustLimits func(*base.Limits)
	// ReachPoint, if set, is called when a live process reaches a Point.
	ReachPoint func(*Instance, Point)
	// ChecksInvariants makes each kernel check its invariants in each cycle, at a cost that is proportional to its open records.
	ChecksInvariants bool
	// AdjustClock, if set, prepares the clock of each new instance.
	AdjustClock func(clock *world.Clock, instance string)
	// ChecksShutdowns fails the world if Shutdown returns ErrReplicasNeeded without a cause.
	ChecksShutdowns bool
	// RollbackProbability is the probability that a group commit is rolled back and run again.
	RollbackProbability float64
	// SharedDirectory, if set, replaces the copy of each process, whose memory is quadratic in a large cluster.
	SharedDirectory *callkernel.Directory
	// Services holds the settings of some services. Any other has one copy of each instance, unless ReplicatesByDefault is set.
	Services            []callkernel.Service
	ReplicatesByDefault bool
	// HasManualInit stops the cluster from running init for each service and listed instance that has no lock.
	HasManualInit bool

	// directory and locks are what a process loads when it starts.
	directory []callkernel.Instance
	locks     map[string]*directory.Lock
	// initializers has, by service, the process that startInitIfDue waits for.
	initializers map[string]*Process
	clones       []*Instance
	commitCount  uint64
	// activeAt is the virtual time of the latest activity, at which stoppedHeartbeats resume.
	activeAt          time.Duration
	stoppedHeartbeats []func()
}

// Point names a step of a process at which a fault can be injected: a base.CommitPoint or DuringSync.
type Point string

// DuringSync lies between the writes of a commit or checkpoint and their sync.
const DuringSync Point = "during_sync"

// New returns a cluster without instances in a new world.
func New(options world.Options) *Cluster {
	w := world.New(options)
	return &Cluster{
		World: w, Network: network.New(w), Counters: map[string]uint64{}, locks: map[string]*directory.Lock{}, initializers: map[string]*Process{},
	}
}

// GetCounter returns the entry name of Counters plus the events of the live kernels.
func (c *Cluster) GetCounter(name string) uint64 {
	total := c.Counters[name]
	for _, instance := range c.Instances {
		if instance.Process != nil {
			total += instance.Process.GetCounter(name)
		}
	}
	return total
}

// GetCounter returns how often the kernel of the process, which may have exited, has counted the event name.
func (p *Process) GetCounter(name string) uint64 {
	if p.getEvents == nil {
		return 0
	}
	return p.getEvents()[name]
}

// HasCountedEvent reports whether any engine of the process has counted the event name. GetCounter reads only the latest one.
func (p *Process) HasCountedEvent(name string) bool {
	return slices.ContainsFunc(p.eventGetters, func(getEvents func() map[string]uint64) bool { return getEvents()[name] > 0 })
}

// ListEntries returns the directory entries of all instances. Each service's shards are split evenly among those without OwnsNoShards.
func (c *Cluster) ListEntries() []callkernel.Instance {
	var owners []callkernel.Instance
	for _, instance := range c.Instances {
		if !instance.OwnsNoShards {
			owners = append(owners, instance.Entry)
		}
	}
	entries := callkernel.AssignShards(owners...)
	for index, instance := range c.Instances {
		if instance.OwnsNoShards {
			entries = slices.Insert(entries, index, instance.Entry)
		}
	}
	return entries
}

// FillDirectory replaces the content of target with entries and the settings of their services.
func (c *Cluster) FillDirectory(target *callkernel.Directory, entries []callkernel.Instance) error {
	services := slices.Clone(c.Services)
	for _, entry := range entries {
		if !c.ReplicatesByDefault && !slices.ContainsFunc(services, func(listed callkernel.Service) bool { return listed.Name == entry.Service }) {
			services = append(services, callkernel.Service{Name: entry.Service, Replicas: 1})
		}
	}
	return target.ReplaceWithServices(services, entries...)
}

// Directory returns a copy of the published directory.
func (c *Cluster) Directory() []callkernel.Instance { return slices.Clone(c.directory) }

// PublishDirectory sets the directory that an instance gets at its next start or ReloadDirectory.
func (c *Cluster) PublishDirectory(entries []callkernel.Instance) { c.directory = entries }

// Start publishes ListEntries and starts every instance.
func (c *Cluster) Start() {
	c.PublishDirectory(c.ListEntries())
	if c.SharedDirectory != nil {
		c.Fail(c.FillDirectory(c.SharedDirectory, c.SharedDirectory.ListInstances()))
	}
	for _, instance := range c.Instances {
		instance.Start()
	}
}
