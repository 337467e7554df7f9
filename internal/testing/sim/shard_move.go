package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/cluster"
)

// scheduleShardMove attempts a shard move once or twice. The workload checks that each keyed call still runs on its first owner.
func scheduleShardMove(s *simulation, duration time.Duration) func() error {
	service := s.drawNode().Service
	for range 1 + s.Random().IntN(2) {
		s.scheduleAction(s.drawOffset(duration), func() error {
			s.Controller().Go(func() { s.Fail(s.attemptShardMove(service)) })
			return nil
		})
	}
	return nil
}

// attemptShardMove gives each process a directory in which two instances of service have swapped their shards, and then drains the
// owner. The nodes of service have to refuse both. Those of other services take the directory, and route by the lock.
func (s *simulation) attemptShardMove(service string) error {
	entries := s.Directory()
	first := slices.IndexFunc(entries, func(entry callkernel.Instance) bool { return entry.Service == service && entry.Shards != "" })
	if first < 0 || first+1 == len(entries) || entries[first+1].Service != service {
		return nil
	}
	entries[first].Shards, entries[first+1].Shards = entries[first+1].Shards, entries[first].Shards
	var owner *cluster.Instance
	for _, instance := range s.Instances {
		if !isActive(instance) || instance.Service != service && instance.GetLock(service) == nil {
			continue
		}
		instance.Tracef("gets a directory that moves shards of %s", service)
		if err := instance.OfferDirectory(entries); (err != nil) != (instance.Service == service) {
			return fmt.Errorf("%s answers a directory that moves shards of %s with %v", instance.Name, service, err) //nolint:errorlint // It can be nil.
		} else if err != nil {
			s.Counters["operation_shard_move_refused"]++
		}
		if instance.Name == entries[first].Name && instance.Process.Node == nil {
			owner = instance
		}
	}
	if owner == nil {
		return nil
	}
	process := owner.Process
	ctx, cancel := process.WithTimeout(process.Context(), time.Minute)
	defer cancel()
	switch err := process.Kernel.Drain(ctx); { // A fault can cause another error.
	case err == nil || errors.Is(err, callkernel.ErrDraining):
		return fmt.Errorf("%s owns shards, but has begun to drain", owner.Name)
	case errors.Is(err, callkernel.ErrInvalidArgument):
		s.Counters["operation_drain_refused"]++
	}
	return nil
}

// isActive reports whether the process of instance is serving, and has not failed.
func isActive(instance *cluster.Instance) bool {
	if instance.CheckServing() != nil {
		return false
	}
	if process := instance.Process; process.Node != nil {
		return process.Node.Err() == nil
	}
	return instance.Process.Kernel.Err() == nil
}

func (o *orchestrator) hasListedInstances() bool { return o.trucks.Instances == 0 }

// moveShards attempts a move, and restarts the nodes while the caller has the directory of that attempt.
func (o *orchestrator) moveShards() error {
	if err := o.attemptShardMove(o.trucks.Name); err != nil {
		return err
	}
	return cmp.Or(o.restartNodesInTurn(), o.finishDirectoryRollout())
}
