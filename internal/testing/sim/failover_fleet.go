package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

const terminationGracePeriod = 330 * time.Second

// fleet is a simulation whose processes call OpenNode. Its service "trucks" is replicated, in one of three forms, and
// the single copy "booking" stands for the other services.
type fleet struct {
	*simulation
	trucks   callkernel.Service
	machines []*machine
	caller   *machine
	// instanceNames lists the instances of both services.
	instanceNames []string
	// removedRows has the rows that removed instances had when their drain ended.
	removedRows checker.History
	// activations holds the kernels that may still run, by instance and oldest first.
	activations map[string][]*activation
	// schemaVersions holds the highest version with which each instance has been set up.
	schemaVersions map[string]int
	// messageFaults applies to the connections of each kernel that starts.
	messageFaults netfault.Faults
	submissions   submissionLog
	// hasOverlappingFaults says that an instance may be unavailable for longer than one takeover.
	hasOverlappingFaults bool
	// crashedNodes holds the nodes that a handler has killed.
	crashedNodes map[string]bool
	// unrecoveredInstances have lost their databases, so no node may set them up.
	unrecoveredInstances map[string]bool
	// adjustNode, unless nil, completes the configuration of each process.
	adjustNode func(*cluster.Process, *callkernel.NodeConfig, *base.Environment)
}

// machine is a node of a fleet.
type machine struct {
	*cluster.Instance
	schemaVersion int
	isInDNS       bool
	// staleAnswer, unless nil, is what DNS tells this node.
	staleAnswer []string
	// hosts are the node's records in DNS.
	hosts []string
	// announcesRestart makes the node call Node.ShutdownForRestart.
	announcesRestart bool
	// shutdownErr is the result of the latest Node.Shutdown.
	shutdownErr error
	// isForeign says that the node belongs to another deployment, whose kernels neither succeed the fleet's nor run its clients.
	isForeign bool
	// kernelBan, unless empty, says why the node must set no instance up.
	kernelBan string
	// beforeSetup, unless nil, is the first step of NodeConfig.Setup.
	beforeSetup func(context.Context, *callkernel.Kernel) error
}

// activation is one kernel of an instance.
type activation struct {
	process *cluster.Process
	kernel  *callkernel.Kernel
	app     *workload.App
	ctx     context.Context
	// isSuperseded says that a later kernel of the instance has committed.
	isSuperseded bool
}

func (a *activation) isRunning() bool { return a.process.IsAlive() && a.kernel.Err() == nil }

func (a *activation) isStarted() bool {
	return a.isRunning() && a.process.Node != nil && slices.Contains(a.process.Node.ListKernels(), a.kernel)
}

func newFleet(s *simulation, trucks callkernel.Service, nodeCount int) (f *fleet, err error) {
	f = &fleet{
		simulation: s, trucks: trucks, activations: map[string][]*activation{}, schemaVersions: map[string]int{}, crashedNodes: map[string]bool{},
		unrecoveredInstances: map[string]bool{},
		submissions:          submissionLog{ids: map[int]callkernel.CallID{}, revisions: map[callkernel.CallID]uint64{}},
	}
	s.Services, s.limits.IdempotencyKeyRetention = []callkernel.Service{trucks}, base.NewDefaultLimits().IdempotencyKeyRetention
	s.addService(workload.Target{Service: "trucks", Weight: 3, Keyed: trucks.Keyed || trucks.Instances == 0})
	s.addService(workload.Target{Service: "booking", Weight: 1})
	f.caller = f.newMachine("booking-1", "booking")
	for range nodeCount {
		f.addMachine()
	}
	entries := s.ListEntries()
	if trucks.DNS != "" {
		entries = entries[:1]
	}
	for index := range entries {
		if trucks.Instances > 0 {
			entries[index].Shards = ""
		}
		if trucks.Instances == 0 || entries[index].Service != trucks.Name {
			f.instanceNames = append(f.instanceNames, entries[index].Name)
		}
	}
	for index := range trucks.Instances {
		f.instanceNames = append(f.instanceNames, fmt.Sprint("trucks.", index))
	}
	s.PublishDirectory(entries)
	s.appConfig.GetOwner, err = workload.NewOwnerLookup(entries, trucks)
	return f, err
}

func (f *fleet) newMachine(name, service string) *machine {
	added := &machine{hosts: []string{name}}
	added.Instance = f.AddInstance(name, service, cluster.Application{
		ConfigureNode: func(process *cluster.Process, config *callkernel.NodeConfig, environment *base.Environment) {
			f.configureNode(added, process, config, environment)
		},
		ShutDownNode: func(process *cluster.Process) error { return f.shutDownNode(added, process) },
	})
	return added
}

// shutDownNode calls Node.Shutdown with the grace period of the documented manifest.
func (f *fleet) shutDownNode(m *machine, process *cluster.Process) error {
	ctx, cancel := process.WithTimeout(process.Context(), terminationGracePeriod)
	defer cancel()
	shutDown := process.Node.Shutdown
	if m.announcesRestart {
		shutDown = process.Node.ShutdownForRestart
	}
	checkResult := process.BeginShutdown()
	err := shutDown(ctx)
	if process.IsAlive() {
		m.Tracef("Shutdown returns %v", err)
		m.shutdownErr = err
	}
	otherNodes := slices.DeleteFunc(slices.Clone(f.machines), func(other *machine) bool { return other == m || !other.isInDNS })
	keepsVote := f.trucks.DNS != "" && !m.announcesRestart && len(otherNodes) < cmp.Or(f.trucks.Replicas, directory.DefaultReplicas)
	switch {
	case keepsVote && base.GetCode(err) == base.CodeReplicasNeeded: // It restarts with its disk.
		return nil
	case f.hasOverlappingFaults:
		return checkResult(err)
	}
	return err
}

// addMachine adds a stopped node of trucks.
func (f *fleet) addMachine() *machine {
	added := f.newMachine(fmt.Sprint("trucks-", len(f.machines)+1), "trucks")
	if added.isInDNS = true; f.trucks.DNS != "" {
		added.Host.Identity = base.FormatServicePeer("trucks")
	}
	if len(f.machines) > 0 {
		added.schemaVersion = f.machines[0].schemaVersion
	}
	f.machines = append(f.machines, added)
	return added
}

func (f *fleet) listEnabledMachines() []*machine {
	return slices.DeleteFunc(slices.Clone(f.machines), func(m *machine) bool { return !m.IsEnabled() })
}

func (f *fleet) listDNSHosts() (hosts []string) {
	for _, m := range f.machines {
		if m.isInDNS {
			hosts = append(hosts, m.hosts...)
		}
	}
	return hosts
}

func (f *fleet) configureNode(m *machine, process *cluster.Process, config *callkernel.NodeConfig, environment *base.Environment) {
	version := m.schemaVersion
	config.SchemaVersion = version
	config.Setup = func(ctx context.Context, kernel *callkernel.Kernel) error {
		if name := kernel.Instance().Name; process.IsAlive() && (m.kernelBan != "" || f.unrecoveredInstances[name]) {
			f.Fail(fmt.Errorf("%s sets %s up, although %s", m.Name, name, cmp.Or(m.kernelBan, "that has not been recovered")))
		}
		if m.beforeSetup != nil {
			if err := m.beforeSetup(ctx, kernel); err != nil {
				return err
			}
		}
		return f.setUpKernel(ctx, process, kernel, version, m.isForeign)
	}
	environment.LookupHost = func(context.Context, string) ([]string, error) {
		switch {
		case m.staleAnswer == nil:
			return f.listDNSHosts(), nil
		case len(m.staleAnswer) == 0:
			return nil, errors.New("the name server does not answer")
		}
		return m.staleAnswer, nil
	}
	environment.WrapInstanceNetwork = func(instance string, network base.Network) base.Network {
		layer := netfault.New(netfault.Options{Seed: f.Random().Uint64(), OnSend: netfault.NewRunRecorder(instance, f, f.getTrueTime)})
		layer.SetFaults(netfault.AllPeers, netfault.Outbound, f.messageFaults)
		return layer.Wrap(network, process)
	}
	if f.adjustNode != nil {
		f.adjustNode(process, config, environment)
	}
}

func (f *fleet) setUpKernel(ctx context.Context, process *cluster.Process, kernel *callkernel.Kernel, version int, isForeign bool) (err error) {
	self, started := kernel.Instance(), &activation{process: process, kernel: kernel, ctx: ctx}
	environment := fleetEnvironment{appEnvironment{simulation: f.simulation, process: process}, started}
	environment.Runtime = workload.NewRuntime(process, func() {
		f.crashedNodes[process.Name()] = f.crashedNodes[process.Name()] || process.IsAlive()
		environment.killProcess()
	})
	config := f.appConfig
	config.Instance, config.Service, config.Runtime, config.Recorder = self.Name, self.Service, environment, environment
	previous, previousVersion := slices.Clone(f.activations[self.Name]), f.schemaVersions[self.Name]
	if started.app, err = workload.New(ctx, kernel, config); err != nil {
		return err
	}
	if err := setUpSubmissions(ctx, kernel, version); err != nil || !process.IsAlive() || isForeign {
		return err
	}
	// The commits above follow everything in previous, but a paused process can learn of them after a later kernel has started.
	if version < previousVersion {
		f.Fail(fmt.Errorf("%s ran %s with schema version %d after version %d", process.Name(), self.Name, version, previousVersion))
	}
	f.schemaVersions[self.Name] = max(f.schemaVersions[self.Name], version)
	f.Counters["kernel_started"]++
	process.Instance.Tracef("sets %s up", self.Name)
	for _, old := range previous {
		f.supersede(old)
	}
	f.activations[self.Name] = append(slices.DeleteFunc(f.activations[self.Name], func(a *activation) bool { return !a.isRunning() }), started)
	started.app.Resume(ctx)
	return nil
}

// supersede requires that a kernel which has not noticed its successor answers no read that starts from now on (G4).
func (f *fleet) supersede(old *activation) {
	if old.isSuperseded = true; !old.isRunning() {
		return
	}
	f.Counters["deposed_kernel_read"]++
	doNothing := func(context.Context, *callkernel.Tx) error { return nil }
	for _, read := range []func(context.Context, callkernel.TxFunc) error{old.kernel.View, old.kernel.Update} {
		old.process.Go(func() {
			if read(old.ctx, doNothing) == nil && old.process.IsAlive() {
				f.Fail(fmt.Errorf("%s answered a read of %s after its successor had committed", old.process.Name(), old.kernel.Instance().Name))
			}
		})
	}
}

// fleetEnvironment is the appEnvironment of one activation.
type fleetEnvironment struct {
	appEnvironment
	activation *activation
}

// Record drops an open status that a superseded kernel has read before a pause and reports after it. The checker takes
// the order of the events as that of the reads, and supersede covers the reads that start late.
func (e fleetEnvironment) Record(event checker.Event) {
	if !e.activation.isSuperseded || event.Kind != checker.KindStatus || event.State.IsFinal() {
		e.appEnvironment.Record(event)
	}
}

// findActivation returns the started kernel of instance that is not known to be superseded, or nil.
func (f *fleet) findActivation(instance string) *activation {
	for _, candidate := range slices.Backward(f.activations[instance]) {
		if !candidate.isSuperseded && candidate.isStarted() {
			return candidate
		}
	}
	return nil
}

// startPlan performs plan on any kernel that believes that it runs.
func (f *fleet) startPlan(plan workload.Plan) {
	var candidates []*activation
	for _, name := range f.instanceNames {
		candidates = append(candidates, slices.DeleteFunc(slices.Clone(f.activations[name]), func(a *activation) bool { return !a.isStarted() })...)
	}
	if len(candidates) > 0 {
		chosen := candidates[f.Random().IntN(len(candidates))]
		chosen.process.Go(func() { chosen.app.Perform(chosen.ctx, plan) })
	}
}
