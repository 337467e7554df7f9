package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/netfault"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// node is an instance that runs the test application.
type node struct {
	*cluster.Instance
	simulation *simulation
	// app belongs to the latest process that has started its kernel.
	app *workload.App
	// omitsHandlers makes the next process run a release that has none of its service's methods.
	omitsHandlers bool
	// releases has the changes that deploys have made to the handlers. That of Build n is at index n-2.
	releases []workload.Release
	// isReplicated says that the database is a replica.
	isReplicated bool
	// isLeaving stops the node's load, for a scale-in.
	isLeaving bool
	// wasDamaged says that a fault has changed or deleted one of the node's files.
	wasDamaged bool
	// onAvailable, if set, is called when the kernel of a process first allows transactions.
	onAvailable func()
	// onHello, if set, is called just before a Hello from peer reaches the kernel.
	onHello func(peer string)
}

// addNode adds a stopped instance of service.
func (s *simulation) addNode(service string) *node {
	name := fmt.Sprintf("%s-%d", service, len(s.listNodes(service))+1)
	added := &node{simulation: s}
	added.Instance = s.AddInstance(name, service, added.newApplication(name))
	s.nodes = append(s.nodes, added)
	return added
}

func (n *node) newApplication(name string) cluster.Application {
	s := n.simulation
	return cluster.Application{
		StartKernel: n.startKernel,
		OnSend:      netfault.NewRunRecorder(name, s, s.getTrueTime),
		OnReceive: func(peer string, message wire.Message) {
			if _, isHello := message.(*wire.Hello); isHello && n.onHello != nil {
				n.onHello(peer)
			}
		},
	}
}

// waitUntilAvailable waits for the end of a quarantine.
func (n *node) waitUntilAvailable(process *cluster.Process) error {
	stats, err := process.Kernel.GetStats(process.Context())
	// The kernel of a replicated instance may have been returned before it had its database.
	for err == nil && (stats.Mode == callkernel.ModeWaiting || stats.Mode == base.ModeVerifying) {
		if err = n.Cluster.SleepContext(process.Context(), 100*time.Millisecond); err == nil {
			stats, err = process.Kernel.GetStats(process.Context())
		}
	}
	if stats.Mode == callkernel.ModeQuarantined {
		err = process.Kernel.WaitActive(process.Context())
	}
	if err == nil && process.IsAlive() && n.onAvailable != nil {
		n.onAvailable()
	}
	return err
}

func (n *node) startKernel(process *cluster.Process) error {
	n.simulation.trackLifetime(process)
	if err := n.waitUntilAvailable(process); err != nil {
		return err
	}
	environment := appEnvironment{simulation: n.simulation, process: process}
	environment.Runtime = workload.NewRuntime(process, environment.killProcess)
	config := n.simulation.appConfig
	config.Instance, config.Service, config.OmitHandlers = n.Name, n.Service, n.omitsHandlers
	if process.Build > 1 {
		config.Release = n.releases[process.Build-2]
	}
	config.Runtime, config.Recorder = environment, environment
	config.IsDiskIntact = func() bool { return n.Disk.FlipCount == 0 && !n.wasDamaged }
	app, err := workload.New(process.Context(), process.Kernel, config)
	if errors.Is(err, callkernel.ErrFenced) { // The instance was forced, and so quarantined, while the first Update waited for a majority.
		if err = process.Kernel.WaitActive(process.Context()); err == nil {
			app, err = workload.New(process.Context(), process.Kernel, config)
		}
	}
	if err != nil {
		return err
	}
	if err := process.Kernel.Start(process.Context()); err != nil || !process.IsAlive() {
		return err
	}
	n.app = app
	app.Resume(process.Context())
	return nil
}

// startPlan performs plan in the node's process, if it is serving, and passes the outcome to
// handleOutcome unless that is nil.
func (n *node) startPlan(plan workload.Plan, handleOutcome func(workload.Outcome)) {
	if n.isLeaving || n.CheckServing() != nil {
		return
	}
	process, app := n.Process, n.app
	process.Go(func() {
		if outcome := app.Perform(process.Context(), plan); handleOutcome != nil {
			handleOutcome(outcome)
		}
	})
}

// checkClientsReturned returns an error unless the node is serving and has no client task.
func (n *node) checkClientsReturned() error {
	if err := n.CheckServing(); err != nil {
		return err
	}
	if taskCount := n.app.GetCounters().ActiveTasks; taskCount > 0 {
		return fmt.Errorf("%d clients of %s have not returned", taskCount, n.Name)
	}
	return nil
}

// appEnvironment is the workload.Runtime and the checker.Recorder of one process.
type appEnvironment struct {
	workload.Runtime
	simulation *simulation
	process    *cluster.Process
}

func (e appEnvironment) Now() time.Time { return e.simulation.getTrueTime() }

// Record drops what a killed process observes while it unwinds.
func (e appEnvironment) Record(event checker.Event) {
	if e.process.IsAlive() {
		e.simulation.Record(event)
		if event.Kind == checker.KindCommitted {
			e.simulation.clientCommitTimes[event.Instance] = e.simulation.Elapsed()
		}
	}
}

func (e appEnvironment) killProcess() {
	if e.process.IsAlive() {
		e.process.Instance.Tracef("a handler kills the process")
		e.simulation.Counters["fault_handler_exit"]++
		e.process.Kill()
	}
}
