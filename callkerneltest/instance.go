package callkerneltest

import (
	"context"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
)

// KernelFunc is application code that runs in an instance's process. ctx ends when the process does.
type KernelFunc = func(ctx context.Context, k *callkernel.Kernel) error

// Instance is a simulated machine whose process is restarted whenever it exits.
type Instance struct {
	sim     *Simulation
	machine *cluster.Instance
	// setUps has the setUp function of each release. That of cluster.Instance.Build n is at index n-1.
	setUps []KernelFunc
}

// AddInstance adds an instance of service, before [Simulation.Start]. The shards of a service are
// split evenly among its instances. As in production, a service of two or more instances is replicated.
//
// setUp, unless nil, runs between Open and Start in each of the instance's processes. It creates the
// tables, if they do not exist, and registers the handlers.
func (s *Simulation) AddInstance(name, service string, setUp KernelFunc) *Instance {
	s.t.Helper()
	if s.isStarted {
		s.t.Fatalf("AddInstance(%q) was called after Simulation.Start", name)
	}
	instance := &Instance{sim: s, setUps: []KernelFunc{setUp}}
	instance.machine = s.cluster.AddInstance(name, service, cluster.Application{
		Configure: s.configureKernel,
		StartKernel: func(process *cluster.Process) error {
			if setUp := instance.setUps[process.Build-1]; setUp != nil {
				if err := setUp(process.Context(), process.Kernel); err != nil {
					return err
				}
			}
			return process.Kernel.Start(process.Context())
		},
	})
	return instance
}

// Deploy replaces the instance's release by one whose processes run setUp, and returns once such a process
// is serving. The open runs stay, so [Simulation.WaitUntilIdle] fails the test if they do not fit the new
// handlers. Deploy the previous setUp to roll back.
func (i *Instance) Deploy(setUp KernelFunc) {
	s := i.sim
	s.t.Helper()
	if !s.isStarted {
		s.t.Fatalf("Deploy was called on %s before Simulation.Start", i.machine.Name)
	}
	i.setUps = append(i.setUps, setUp)
	i.machine.Build++
	i.machine.Tracef("Instance.Deploy of release %d", i.machine.Build)
	i.machine.Restart()
	s.waitUntilServing(i.machine)
}

// RunClient runs client in the instance's process, like the handler of an HTTP request, and returns
// its error. If a fault interrupts client, it runs again once the instance is serving, like a request
// that is retried. So client must be idempotent, for example through callkernel.WithIdempotencyKey,
// and must return the kernel's errors rather than assert on them.
//
// RunClient fails the test if client takes more than 30 virtual days.
func (i *Instance) RunClient(client KernelFunc) error {
	s := i.sim
	s.t.Helper()
	return s.retryClient(i.machine.Name, func() *cluster.Process {
		s.waitUntilServing(i.machine)
		return i.machine.Process
	}, func(process *cluster.Process) (bool, error) {
		err := client(process.Context(), process.Kernel)
		return err != nil && !process.IsServing(), err
	})
}

// Crash kills the instance's process, as SIGKILL does. It restarts within two virtual seconds, unless
// a seeded fault delays that.
func (i *Instance) Crash() {
	i.machine.Tracef("Instance.Crash")
	i.machine.Kill()
	i.sim.exitIfKilled()
}

// LoseDisk destroys the instance's machine, and returns once the instance has restored itself on an empty one. Its
// service must have three or more instances. The seeded faults are suspended meanwhile, because a second fault could
// make the service wait for an operator. Tasks of [Simulation.Go] continue.
func (i *Instance) LoseDisk() {
	s, service := i.sim, i.machine.Service
	s.t.Helper()
	if count := len(s.cluster.ListMembers(service)); !s.isStarted || count < 3 {
		s.t.Fatalf("LoseDisk on %s needs a started simulation and 3 instances of service %s, which has %d", i.machine.Name, service, count)
	}
	s.loseDisk(i.machine, func() error { return s.cluster.CheckCopies(service) })
}

// loseDisk empties the disk of machine between two times at which checkCopies returns nil, without any seeded fault.
func (s *Simulation) loseDisk(machine *cluster.Instance, checkCopies func() error) {
	s.t.Helper()
	reachPoint := s.cluster.ReachPoint
	s.cluster.ReachPoint = nil
	for _, instance := range s.cluster.Instances {
		s.injector.RepairInstance(instance)
	}
	s.requireWaitSuccess(s.cluster.WaitUntil(waitTimeout, checkCopies))
	machine.Tracef("LoseDisk")
	machine.Kill()
	machine.Disk.RestoreSnapshot(nil)
	s.requireWaitSuccess(s.cluster.WaitUntil(waitTimeout, checkCopies))
	s.cluster.ReachPoint = reachPoint
}
