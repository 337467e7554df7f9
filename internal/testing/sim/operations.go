package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
	"github.com/gulmarfreight/callkernel/internal/testing/workload"
)

// operation is a planned change of the deployment under load and faults. It schedules its steps within
// duration, and returns a check that must pass some time after all faults are repaired, or nil.
type operation func(s *simulation, duration time.Duration) (checkFinished func() error)

// scheduleRandomOperation schedules an operation in one of three seeds.
func scheduleRandomOperation(s *simulation, duration time.Duration) func() error {
	if s.Random().IntN(3) != 0 {
		return nil
	}
	selected := world.DrawElement[operation](s.Random(), scheduleRollingDeploy, scheduleScaleOut, scheduleScaleIn, scheduleShardMove, scheduleOmission)
	return selected(s, duration)
}

// scheduleOmission lets a process briefly use a directory without another service. Its queued calls then change their routes twice.
func scheduleOmission(s *simulation, duration time.Duration) func() error {
	for range 4 {
		s.scheduleAction(s.drawOffset(duration), func() error {
			caller, omitted, entries := s.drawNode(), s.drawNode().Service, s.Directory()
			if caller.Service == omitted {
				return nil
			}
			caller.Tracef("load a directory without %s", omitted)
			s.Counters["operation_service_omitted"]++
			s.scheduleAction(s.drawOffset(time.Second), caller.ReloadDirectory)
			defer s.PublishDirectory(entries)
			s.PublishDirectory(slices.DeleteFunc(s.Directory(), func(entry callkernel.Instance) bool { return entry.Service == omitted }))
			return caller.ReloadDirectory()
		})
	}
	return nil
}

// scheduleRollingDeploy deploys the release that adds a service's methods, instance by instance. Some
// instances are rolled back once, with calls in their inbox.
func scheduleRollingDeploy(s *simulation, duration time.Duration) func() error {
	for _, deployed := range s.listNodes(s.drawNode().Service) {
		deployed.omitsHandlers = true
		for range world.DrawElement(s.Random(), 1, 3) {
			s.scheduleAction(s.drawOffset(duration), func() error {
				deployed.deployRelease(deployed.omitsHandlers)
				return nil
			})
		}
	}
	return nil
}

func (n *node) deployRelease(hasHandlers bool) {
	n.Tracef("deploy a release: handlers=%t", hasHandlers)
	n.Cluster.Counters["operation_deploy"]++
	n.omitsHandlers = !hasHandlers
	n.Restart()
}

// scheduleScaleOut adds an instance that owns no shard.
func scheduleScaleOut(s *simulation, duration time.Duration) func() error {
	s.scheduleAction(s.drawOffset(duration/2), func() error {
		added := s.addNode(s.drawNode().Service)
		s.rollOutDirectory(append(s.Directory(), added.Entry), duration/2)
		s.Counters["operation_scale_out"]++
		added.Start()
		return nil
	})
	return nil
}

// rollOutDirectory publishes entries, which each instance loads at its own time within duration.
func (s *simulation) rollOutDirectory(entries []callkernel.Instance, duration time.Duration) {
	s.PublishDirectory(entries)
	for _, reloaded := range s.nodes {
		s.scheduleAction(s.drawOffset(duration), func() error {
			reloaded.Tracef("reload the directory")
			return reloaded.ReloadDirectory()
		})
	}
}

// scheduleScaleIn drains an instance without shards and stops it permanently. Whatever the drain overlooked then never finishes.
func scheduleScaleIn(s *simulation, duration time.Duration) func() error {
	members := s.listNodes(s.drawNode().Service)
	if len(members) < 2 {
		return nil
	}
	leaving := world.DrawElement(s.Random(), members...)
	leaving.OwnsNoShards = true
	var err error
	s.appConfig.GetOwner, err = workload.NewOwnerLookup(s.ListEntries())
	s.Fail(err)
	drainErr := fmt.Errorf("%s has not begun to drain", leaving.Name)
	s.scheduleAction(s.drawOffset(duration), func() error {
		leaving.isLeaving = true
		s.Controller().Go(func() {
			for s.Random().IntN(3) == 0 {
				leaving.startAndCancelDrain()
			}
			if s.WaitUntil(3*livenessTimeout, func() error {
				drainErr = leaving.drainKernel()
				return drainErr
			}) == nil {
				s.removeNode(leaving)
			}
		})
		return nil
	})
	return func() error { return drainErr }
}

// startAndCancelDrain undoes a drain in a random phase. A fault can fail either step, which the final drain
// has to tolerate too.
func (n *node) startAndCancelDrain() {
	if n.CheckServing() != nil {
		return
	}
	n.Tracef("start and cancel a drain")
	process := n.Process
	ctx, cancel := process.WithTimeout(process.Context(), world.DrawLogUniform(n.Cluster.Random(), time.Millisecond, 2*time.Second))
	defer cancel()
	if process.Kernel.ForceDrain(ctx) != nil && process.Kernel.CancelDrain(process.Context()) == nil {
		n.Cluster.Counters["operation_drain_cancelled"]++
	}
}

func (n *node) drainKernel() error {
	if err := n.CheckServing(); err != nil {
		return err
	}
	// A client could make a call after the drain has ended, so it must be repeated without clients.
	clientErr := n.checkClientsReturned()
	n.Tracef("drain")
	ctx, cancel := n.Process.WithTimeout(n.Process.Context(), time.Minute)
	defer cancel()
	kernel := n.Process.Kernel
	if err := n.simulation.runDrain(ctx, kernel); err != nil {
		return fmt.Errorf("drain %s: %w", n.Name, err)
	}
	if clientErr != nil {
		return clientErr
	}
	return n.simulation.publishRemoval(ctx, kernel)
}

// publishRemoval distributes the lock without the drained instance of kernel.
func (s *simulation) publishRemoval(ctx context.Context, kernel *callkernel.Kernel) error {
	lock, err := kernel.RemoveInstance(ctx)
	if err != nil {
		return fmt.Errorf("remove %s: %w", kernel.Instance().Name, err)
	} else if lock == nil { // It is the only instance of its service.
		return nil
	}
	return s.PublishLock(lock)
}

// runDrain calls Kernel.Drain, and abandons the failed calls only if that refuses because of them.
func (s *simulation) runDrain(ctx context.Context, kernel *callkernel.Kernel) error {
	err := kernel.Drain(ctx)
	if errors.Is(err, base.ErrFailedCalls) {
		s.Counters["operation_drain_abandoned_failures"]++
		return kernel.DrainAndAbandonFailedCalls(ctx)
	}
	if err == nil {
		s.Counters["operation_drain_completed"]++
	}
	return err
}

func (s *simulation) removeNode(drained *node) {
	drained.Tracef("remove the drained instance")
	s.Counters["operation_scale_in"]++
	drained.Stop()
	entries := slices.DeleteFunc(s.Directory(), func(entry callkernel.Instance) bool { return entry.Name == drained.Name })
	s.rollOutDirectory(entries, time.Second)
}
