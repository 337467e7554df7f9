package callkerneltest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
)

// startTimeout is the virtual time in which the nodes of a service must be ready. They repeat a setUp that fails.
const startTimeout = time.Hour

// NodeFunc is application code that runs in a node's process. ctx ends when the process does.
type NodeFunc = func(ctx context.Context, node *callkernel.Node) error

// Service is a set of simulated nodes, which call callkernel.OpenNode and divide the service's instances among themselves.
type Service struct {
	sim      *Simulation
	settings callkernel.Service
	nodes    []*Node
	// releases has the release of cluster.Instance.Build n at index n-1.
	releases []release
}

type release struct {
	schemaVersion int
	setUp         KernelFunc
	resultHooks   []callkernel.AnyMethod
}

// AddService adds nodeCount listed nodes, named "NAME-1", "NAME-2" and so on, before [Simulation.Start]. settings needs Name
// and Instances, and takes no DNS name. The seeded faults move the instances between the nodes.
//
// setUp, unless nil, is NodeConfig.Setup: it runs whenever a node takes an instance over. resultHooks is NodeConfig.ResultHooks.
func (s *Simulation) AddService(settings callkernel.Service, nodeCount int, setUp KernelFunc, resultHooks ...callkernel.AnyMethod) *Service {
	s.t.Helper()
	switch {
	case s.isStarted:
		s.t.Fatalf("AddService(%q) was called after Simulation.Start", settings.Name)
	case nodeCount < 1 || settings.Instances < 1:
		s.t.Fatalf("AddService(%q) needs a nodeCount (%d) and Instances (%d) of at least 1", settings.Name, nodeCount, settings.Instances)
	case settings.DNS != "":
		s.t.Fatalf("AddService(%q) lists its nodes, so DNS must be empty, not %q", settings.Name, settings.DNS)
	}
	service := &Service{sim: s, settings: settings, releases: []release{{setUp: setUp, resultHooks: resultHooks}}}
	for number := 1; number <= nodeCount; number++ {
		machine := s.cluster.AddInstance(fmt.Sprint(settings.Name, "-", number), settings.Name, cluster.Application{ConfigureNode: service.configureNode})
		service.nodes = append(service.nodes, &Node{service: service, machine: machine})
	}
	s.services, s.cluster.Services = append(s.services, service), append(s.cluster.Services, settings)
	return service
}

func (s *Service) configureNode(process *cluster.Process, config *callkernel.NodeConfig, _ *base.Environment) {
	deployed := s.releases[process.Build-1]
	config.SchemaVersion, config.Setup, config.Development = deployed.schemaVersion, deployed.setUp, true
	config.ResultHooks = deployed.resultHooks
	if config.Setup == nil {
		config.Setup = func(context.Context, *callkernel.Kernel) error { return nil }
	}
	if configure := s.sim.options.ConfigureNode; configure != nil {
		configure(config)
	}
	config.Logger = s.sim.recordSuspensions(config.Logger)
}

// ListNodes returns the nodes, in the order of their numbers.
func (s *Service) ListNodes() []*Node { return slices.Clone(s.nodes) }

// RunClient is [Node.RunClient] behind a load balancer: each attempt runs on a random node that is open.
func (s *Service) RunClient(client NodeFunc) error {
	s.sim.t.Helper()
	return s.runClient(s.settings.Name, s.nodes, client)
}

func (s *Service) runClient(target string, nodes []*Node, client NodeFunc) error {
	s.sim.t.Helper()
	return s.sim.retryClient(target, func() (process *cluster.Process) {
		s.waitUntil(func() (err error) {
			for _, index := range s.sim.Random().Perm(len(nodes)) {
				if err = nodes[index].machine.CheckNodeOpen(); err == nil {
					process = nodes[index].machine.Process
					break
				}
			}
			return err
		})
		return process
	}, func(process *cluster.Process) (bool, error) {
		err := client(process.Context(), process.Node)
		return err != nil && !process.Instance.IsRunning(), err
	})
}

// RunOnEachInstance runs client with the kernel of each instance in turn, wherever that runs, and returns the first error. Use
// it to load or check rows. If a fault or a move interrupts client, it runs again for that instance, so it must be idempotent.
func (s *Service) RunOnEachInstance(client KernelFunc) error {
	s.sim.t.Helper()
	for _, name := range s.listInstanceNames() {
		var kernel *callkernel.Kernel
		if err := s.sim.retryClient(name, func() (process *cluster.Process) {
			s.waitUntil(func() (err error) {
				process, kernel, err = s.findKernel(name)
				return err
			})
			return process
		}, func(process *cluster.Process) (bool, error) {
			err := client(process.Context(), kernel)
			return err != nil && (kernel.Err() != nil || errors.Is(err, callkernel.ErrMoved) || errors.Is(err, callkernel.ErrCommitUnknown)), err
		}); err != nil {
			return err
		}
	}
	return nil
}

// Deploy restarts the nodes in turn with another release, each once the previous one is ready, and returns when the last one is.
// schemaVersion is the release's NodeConfig.SchemaVersion, which starts at 0. As in production, a rollback must not lower it.
func (s *Service) Deploy(schemaVersion int, setUp KernelFunc, resultHooks ...callkernel.AnyMethod) {
	s.sim.t.Helper()
	if !s.sim.isStarted {
		s.sim.t.Fatalf("Deploy was called on %s before Simulation.Start", s.settings.Name)
	}
	s.releases = append(s.releases, release{schemaVersion, setUp, resultHooks})
	for _, node := range s.nodes {
		node.machine.Build = uint64(len(s.releases))
		node.machine.Tracef("Service.Deploy of release %d", node.machine.Build)
		node.machine.Restart()
		s.waitUntil(s.checkReady)
	}
}

func (s *Service) listInstanceNames() (names []string) {
	for index := range s.settings.Instances {
		names = append(names, fmt.Sprint(s.settings.Name, ".", index))
	}
	return names
}

// findKernel returns an error while no node runs instance, and while a deposed leader has yet to notice its successor.
func (s *Service) findKernel(instance string) (process *cluster.Process, found *callkernel.Kernel, _ error) {
	var problems error
	for _, node := range s.nodes {
		if node.machine.CheckNodeOpen() != nil {
			continue
		}
		running := node.machine.Process.Node
		for _, kernel := range running.ListKernels() {
			if kernel.Instance().Name == instance && found != nil {
				return nil, nil, fmt.Errorf("two nodes run instance %s", instance)
			} else if kernel.Instance().Name == instance {
				process, found = node.machine.Process, kernel
			}
		}
		for _, replica := range running.GetStats().Replicas {
			if replica.Instance == instance && replica.Problem != "" {
				problems = errors.Join(problems, fmt.Errorf("%s: %s", node.machine.Name, replica.Problem))
			}
		}
	}
	if found == nil {
		return nil, nil, errors.Join(fmt.Errorf("no node runs instance %s", instance), problems)
	}
	return process, found, nil
}

func (s *Service) checkRunning() error {
	for _, name := range s.listInstanceNames() {
		if _, _, err := s.findKernel(name); err != nil {
			return err
		}
	}
	return nil
}

// checkReady returns nil if every instance runs, and any one node may stop.
func (s *Service) checkReady() error {
	err := s.checkRunning()
	for _, node := range s.nodes {
		err = cmp.Or(err, node.machine.CheckNodeReady())
	}
	return err
}

func (s *Service) waitUntil(check func() error) {
	s.sim.t.Helper()
	err := s.sim.cluster.WaitUntil(startTimeout, check)
	if s.sim.exitIfKilled(); err != nil {
		s.sim.t.Fatalf("service %s, after %s of virtual time: %v", s.settings.Name, startTimeout, err)
	}
}

func (s *Simulation) checkServicesRunning() (err error) {
	for _, service := range s.services {
		err = cmp.Or(err, service.checkRunning())
	}
	return err
}
