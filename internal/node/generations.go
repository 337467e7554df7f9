package node

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/membership"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/replication"
)

// The accepted locks have the highest generation that the node has seen of each instance: in a lock file, in its service's record, or
// through its engines. They are outside the databases, so no restore lowers them. Engines refuse a lower one (protocol/generations.go).

// raiseGeneration makes generation a lower bound in the accepted lock of instance.
func (n *Node) raiseGeneration(instance string, generation uint16) {
	listed, _ := n.options.GetDirectory().GetInstance(instance)
	accepted := n.locks.stored.Services[listed.Service]
	lock := accepted.Lock
	if lock == nil || lock.ID == directory.DevelopmentID || !lock.HasInstance(instance) || lock.Generations[instance] >= generation {
		return
	}
	accepted.Lock = lock.WithGeneration(instance, generation)
	n.locks.stored.Services = maps.Clone(n.locks.stored.Services) // saveLocks may be reading it.
	n.locks.stored.Services[listed.Service] = accepted
	n.locks.isUnsaved, n.locks.input = true, lockInput{}
	n.signal.Notify()
}

// noteGeneration is protocol.Options.NoteGeneration for the engine of the instance running. It takes the mutex.
func (n *Node) noteGeneration(running, instance string, generation uint16) {
	n.update(func() {
		n.raiseGeneration(instance, generation)
		if instance == running && n.hasFormat(record.Format8) {
			n.setRecord(n.record.Merge(membership.Record{Generations: map[string]uint16{instance: generation}}))
		}
	})
}

// acceptRecordedGenerations gives the lock of the node's service the generations that other nodes have written to the record.
func (n *Node) acceptRecordedGenerations() {
	if len(n.record.Generations)+len(n.record.Retirements) == 0 || n.getPublishedLock() == nil {
		return
	}
	for instance, generation := range n.record.Generations {
		n.raiseGeneration(instance, generation)
	}
	for instance, retirement := range n.record.Retirements {
		n.raiseGeneration(instance, retirement.Generation)
	}
}

func (n *Node) awaitsAnySuccessor() bool {
	for instance := range n.record.Retirements {
		if n.record.AwaitsSuccessor(instance) {
			return true
		}
	}
	return false
}

// hasRetiredGroup reports whether the node has only the log of a group that a successor has to replace.
func (n *Node) hasRetiredGroup(instance string) bool {
	status := n.statuses[instance]
	return n.record.AwaitsSuccessor(instance) && len(status.Members) > 0 && !status.HasData
}

// discardRetiredGroups deletes the logs of each retired instance whose group has no database left, since a successor forms only
// where no group exists.
func (n *Node) discardRetiredGroups() {
	for _, name := range slices.Sorted(maps.Keys(n.record.Retirements)) {
		if !n.hasRetiredGroup(name) || n.isHeldElsewhere(name) {
			continue
		}
		n.replicas.DiscardEmptyReplica(name)
		if name == n.options.Self.Name && n.getService().Instances == 0 {
			n.formation.ownCreation = replication.CreateEmpty
		}
	}
}

// getSuccession returns engine.Options.Succession. A restored empty file is no successor: it stays fenced until a recovery.
func (n *Node) getSuccession(running *instance) protocol.Succession {
	if running.writer == nil || !running.writer.IsFirstLineage {
		return protocol.Succession{}
	}
	retirement := n.record.Retirements[running.name]
	return protocol.Succession{Generation: retirement.Generation, Predecessors: retirement.Incarnations, Pauses: retirement.Pauses}
}

// CreateSuccessor declares the database of instance lost, and waits until an empty one runs. It sets the Generation of
// retirement. It returns the service's lock with the successor's generation, or nil in development mode.
func (n *Node) CreateSuccessor(ctx context.Context, instance string, retirement membership.Retirement) (lock *directory.Lock, _ error) {
	for _, pause := range retirement.Pauses {
		if err := protocol.ValidatePause(n.options.Self.Service, pause); err != nil {
			return nil, err
		}
	}
	var refusal error
	isRecorded := false
	n.update(func() { n.init.successorCallCount++ })
	defer n.update(func() { n.init.successorCallCount-- })
	err := n.waitUntil(ctx, &n.waiters, func() bool {
		if !isRecorded {
			isRecorded, refusal = n.recordRetirement(instance, retirement)
		}
		if lock = n.getPublishedLock(); lock != nil {
			lock = lock.WithGeneration(instance, n.record.Retirements[instance].Generation)
		}
		return refusal != nil || isRecorded && !n.record.AwaitsSuccessor(instance) && n.record.savedDigest == n.record.digest
	})
	switch {
	case refusal != nil:
		return nil, refusal
	case err != nil && !isRecorded:
		return nil, fmt.Errorf("a successor of instance %s needs an answer from every node of its service, and database format %d: %w%s",
			instance, record.Format8, err, n.describeProblem())
	case err != nil:
		return nil, fmt.Errorf("create a successor of instance %s: %w%s", instance, err, n.describeProblem())
	}
	return lock, nil
}

// recordRetirement returns false and no error while an unresponsive node may have a replica of instance.
func (n *Node) recordRetirement(instance string, retirement membership.Retirement) (isRecorded bool, _ error) {
	lock := n.getLock()
	switch {
	case lock == nil:
		return false, n.checkDiskID()
	case !lock.HasInstance(instance):
		return false, base.Errorf(base.CodeInvalidArgument, "the lock of service %s has no instance %q", lock.Service, instance)
	case n.record.AwaitsSuccessor(instance):
		return true, nil
	case n.statuses[instance].HasData || n.isHeldElsewhere(instance):
		return false, base.Errorf(base.CodeInvalidArgument, `a node has a replica of instance %s, so that is not lost; see "callkernel replicas"`, instance)
	case !n.hasFormat(record.Format8) || !n.members.hasReportsOfAllNodes() || n.checkDiskID() != nil:
		return false, nil
	}
	generation := max(lock.Generations[instance], n.record.Generations[instance])
	for _, incarnation := range retirement.Incarnations {
		generation = max(generation, protocol.GetGeneration(incarnation))
	}
	retirement.Generation, retirement.Incarnations = generation+1, slices.Compact(slices.Sorted(slices.Values(retirement.Incarnations)))
	n.setRecord(n.record.Merge(membership.Record{Retirements: map[string]membership.Retirement{instance: retirement}}))
	return true, nil
}
