package cluster

import (
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/disk"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/network"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	// DatabasePath is the name of the database on each instance's disk.
	DatabasePath = "instance.db"

	minRestartDelay = 10 * time.Millisecond
	maxRestartDelay = 2 * time.Second
	maxCaptures     = 256
)

// Application is the program around the kernel. Its functions run in each process of an instance.
type Application struct {
	// Configure, if set, changes the configuration before Open.
	Configure func(*callkernel.Config)
	// StartKernel runs after Open. It registers the handlers and calls Start.
	StartKernel func(*Process) error
	// ConfigureNode replaces StartKernel, and makes the process call OpenNode. It sets at least Setup.
	ConfigureNode func(*Process, *callkernel.NodeConfig, *base.Environment)
	// ShutDownNode, if set, replaces the call of Node.Shutdown with which such a process ends. An error fails the world.
	ShutDownNode func(*Process) error
	// OnSend and OnReceive, if set, see each message that the kernel sends and that reaches it.
	OnSend, OnReceive func(peer string, message wire.Message)
}

// Entry is an instance's entry in the directory.
type Entry = callkernel.Instance

// Instance is a machine with a supervisor that keeps one process running.
type Instance struct {
	Entry
	Cluster       *Cluster
	Disk          *disk.Disk
	Host          *network.Host
	Clock         world.Clock
	CPU           world.CPU
	MessageFaults *netfault.Layer
	// IdleShare is what the machine reports of its one core, unless CPU is slowed. InstanceCores is what it reports for its process.
	IdleShare, InstanceCores float64
	// ProbeWait is how long other processes delay a probe of the CPU, and TickDelay how long they delay each heartbeat.
	ProbeWait, TickDelay time.Duration
	// FileIdentity is the identity of the database file. A copy of the file has another.
	FileIdentity string
	// Build identifies the executable of the next process. A deploy increments it.
	Build uint64
	// OwnsNoShards makes Cluster.ListEntries assign the service's shards to its other instances.
	OwnsNoShards bool
	// HandleFence is called when a process stops fenced. If it is nil, that fails the world.
	HandleFence func()
	// Process is the live process, or nil.
	Process *Process

	application Application
	isEnabled   bool
	// lockOverrides is set by OverrideLock.
	lockOverrides map[string]*directory.Lock
	// activeFaultCount and lastFaultAt, the latest virtual time at which a fault acted, are set by an Injector.
	activeFaultCount int
	lastFaultAt      time.Duration
	// connectionResetAt is the virtual time of the latest fault that reset all connections of the instance, or 0.
	connectionResetAt time.Duration
	// diskFreedAt is the virtual time of the latest repair of a full disk, or 0.
	diskFreedAt time.Duration
	// outageCount is the number of unfinished outages, each of which prevents a restart.
	outageCount int
	// handleRecoveryReport is set while a recovery is requested.
	handleRecoveryReport func(callkernel.RecoveryReport)
	// MayBeReplaced says that the instance has been given a database from before one of its recoveries or retirements, whose result is
	// lost. Only then is ErrDatabaseReplaced expected, and answered with Force.
	MayBeReplaced bool
	// forcesRecovery says that the previous process has refused the recovery for an expected cause.
	forcesRecovery bool
}

// AddInstance adds a stopped instance with an empty disk.
func (c *Cluster) AddInstance(name, service string, application Application) *Instance {
	instance := c.newInstance(Entry{Name: name, Service: service, Address: name + ":7000"}, application)
	c.Instances = append(c.Instances, instance)
	return instance
}

func (c *Cluster) newInstance(entry Entry, application Application) *Instance {
	instance := &Instance{
		Entry:         entry,
		Cluster:       c,
		Disk:          disk.New(c.World),
		FileIdentity:  "original",
		Build:         1,
		IdleShare:     0.9,
		application:   application,
		lockOverrides: map[string]*directory.Lock{},
	}
	if c.AdjustClock != nil {
		c.AdjustClock(&instance.Clock, instance.Name)
	}
	instance.Host = c.Network.AddHost(instance.Name, instance.Address)
	instance.MessageFaults = netfault.New(netfault.Options{
		Seed: c.Random().Uint64(), MaxCaptures: maxCaptures, OnSend: application.OnSend, OnReceive: application.OnReceive,
	})
	instance.Disk.SyncLatency = world.Latency{Typical: time.Millisecond}
	instance.Disk.BeforeSync = func() { instance.reachPoint(DuringSync) }
	return instance
}

// Start starts a process, and another whenever one exits.
func (i *Instance) Start() {
	i.isEnabled = true
	i.startProcessIfDue()
}

// Stop shuts the process down gracefully, and starts no other until Start.
func (i *Instance) Stop() {
	i.isEnabled = false
	i.Restart()
}

// Restart shuts the process down gracefully, if there is one.
func (i *Instance) Restart() {
	if i.Process != nil {
		i.Process.requestShutdown()
	}
}

// Kill ends the process at once, if there is one. The page cache survives.
func (i *Instance) Kill() {
	if i.Process != nil {
		i.Process.Kill()
	}
}

// BeginOutage prevents restarts until endOutage is called. It does not stop a running process.
func (i *Instance) BeginOutage() (endOutage func()) {
	i.outageCount++
	return func() {
		i.outageCount--
		i.startProcessIfDue()
	}
}

// HasFaultSince reports whether an Injector's fault was active on the instance at or after the virtual time start.
func (i *Instance) HasFaultSince(start time.Duration) bool {
	return i.activeFaultCount > 0 || i.lastFaultAt >= start || i.Process != nil && i.Process.hasStoppedForRestartFault()
}

func (i *Instance) noteFaultUntil(end time.Duration) {
	i.lastFaultAt = max(i.lastFaultAt, end)
	i.Cluster.noteActivity()
}

// IsEnabled reports whether the instance is between Start and Stop.
func (i *Instance) IsEnabled() bool { return i.isEnabled }

// CheckServing returns an error unless the instance has a process that is serving.
func (i *Instance) CheckServing() error {
	if i.Process == nil || !i.Process.IsServing() {
		return fmt.Errorf("the kernel of %s is not started", i.Name)
	}
	return nil
}

// ReloadDirectory gives the published directory to the process, if there is one.
func (i *Instance) ReloadDirectory() error {
	if i.Process == nil {
		return nil
	}
	return i.Cluster.FillDirectory(&i.Process.directory, i.Cluster.directory)
}

// OfferDirectory gives the process entries instead of the published directory, and returns its refusal. There must be a process.
func (i *Instance) OfferDirectory(entries []callkernel.Instance) error {
	return i.Cluster.FillDirectory(&i.Process.directory, entries)
}

func (i *Instance) startProcessIfDue() {
	controller := i.Cluster.Controller()
	if i.Process != nil || !i.isEnabled || i.outageCount > 0 || !controller.IsAlive() {
		return
	}
	i.Cluster.noteActivity()
	i.Process = startProcess(i)
	i.Process.OnKill(func() {
		i.Cluster.noteActivity()
		i.Process = nil
		controller.AfterFunc(world.DrawLogUniform(i.Cluster.Random(), minRestartDelay, maxRestartDelay), i.startProcessIfDue)
	})
}

func (i *Instance) reachPoint(point Point) {
	i.Cluster.noteActivity()
	if i.Cluster.ReachPoint != nil {
		i.Cluster.ReachPoint(i, point)
	}
}

// Tracef adds an entry about the instance's faults or processes to the timeline.
func (i *Instance) Tracef(format string, args ...any) {
	i.Cluster.Tracef(world.TopicFault, i.Name, format, args...)
}
