package groups

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/gulmarfreight/callkernel/internal/replication"
	"github.com/gulmarfreight/callkernel/internal/testing/sim/world"
)

// waitForConvergence calls an operator only after a double fault.
func (r *run) waitForConvergence() error {
	commitCounts := make([]int, len(r.instances))
	for index, i := range r.instances {
		commitCounts[index] = i.commitCount
	}
	check := func() error {
		for _, h := range r.hosts {
			h.start()
		}
		for _, h := range r.hosts {
			if h.process.node == nil || h.process.ctx.Err() != nil {
				return fmt.Errorf("%s is starting or stopping", h.name)
			}
		}
		for index, i := range r.instances {
			if err := r.checkPlacement(i); err != nil {
				return err
			}
			if i.commitCount == commitCounts[index] {
				return fmt.Errorf("%s commits nothing%s", i.name, r.describeReplicas(i))
			}
		}
		return nil
	}
	if r.WaitUntil(30*time.Second, check) != nil && (r.mayNeedOperator || r.hasLostAwaitedEntry()) {
		for _, i := range r.instances {
			if err := r.forceContinuation(i); err != nil {
				return err
			}
		}
		r.Sleep(time.Second) // A commit that waited belongs to the old lineage.
		for index, i := range r.instances {
			commitCounts[index] = i.commitCount
		}
	}
	return r.WaitUntil(convergenceTimeout, check)
}

// hasLostAwaitedEntry recognizes the double fault in which a node restarts, learns of an uncommitted entry that it may
// have acknowledged, and loses the only node that has the entry before it has caught up.
func (r *run) hasLostAwaitedEntry() bool {
	for _, i := range r.instances {
		if r.hasLostData && strings.Contains(r.describeReplicas(i), "waits for entry") {
			r.counters["fault_double_during_catch_up"]++
			return true
		}
	}
	return false
}

// forceContinuation does what the operator of an instance without a leader would.
func (r *run) forceContinuation(i *instance) error {
	var best *host
	var bestStatus replication.Status
	for _, h := range r.hosts {
		status, hasReplica := h.getStatus(i.name)
		switch {
		case status.HasQuorum:
			return nil
		case hasReplica && status.Problem == "":
			return fmt.Errorf("%s waits, but %s reports no problem", i.name, h.name)
		case status.HasData && slices.Compare([]uint64{status.LastTerm, status.LastIndex}, []uint64{bestStatus.LastTerm, bestStatus.LastIndex}) > 0:
			best, bestStatus = h, status
		}
	}
	if best == nil {
		return fmt.Errorf("%s has no replica left%s", i.name, r.describeReplicas(i))
	}
	r.counters["forced_continuations"]++
	if i.forcedCount++; i.mayLoseCommits {
		clear(i.states) // The end of the best log can differ from lost commits.
	}
	r.Tracef(world.TopicFault, best.address, "an operator continues %s from here%s", i.name, r.describeReplicas(i))
	return best.process.node.ForceGroup(r.Controller().Context(), i.name)
}

func (r *run) checkPlacement(i *instance) error {
	desired := i.placement.Nodes[:i.placement.ReplicaCount]
	status, _ := r.findHost(desired[0]).getStatus(i.name)
	isPlaced := status.IsLeader && status.Problem == "" && len(status.Members) == len(desired)
	for _, member := range status.Members {
		isPlaced = isPlaced && member.IsVoter && slices.Contains(desired, member.Node)
	}
	for _, h := range r.hosts {
		own, hasReplica := h.getStatus(i.name)
		isPlaced = isPlaced && hasReplica == slices.Contains(desired, h.name) && own.Problem == ""
	}
	if !isPlaced {
		return fmt.Errorf("%s has not reached its placement %v%s", i.name, desired, r.describeReplicas(i))
	}
	return nil
}

func (r *run) checkReplicasAreEqual() error {
	for _, i := range r.instances {
		for _, name := range i.placement.Nodes[:i.placement.ReplicaCount] {
			d := r.findHost(name).process.databases[i.name]
			if d == nil || d.isRecovering || d.isTorn {
				return fmt.Errorf("%s is not recovered on %s%s", i.name, name, r.describeReplicas(i))
			}
			content, err := d.readContent()
			if err != nil {
				return fmt.Errorf("%s on %s: %w", i.name, name, err)
			}
			if getSequence(content) < i.lastSequence {
				return fmt.Errorf("%s lacks commit %d on %s%s", i.name, i.lastSequence, name, r.describeReplicas(i))
			}
		}
	}
	return nil
}

// entryOverheadBytes is what Counters.RetainedBytes adds to the data of each entry. An entry without data has 32 bytes in the log.
const entryOverheadBytes = 160

func (r *run) checkBounds() error {
	r.Sleep(2 * time.Second)
	for _, h := range r.hosts {
		files := h.disk.TakeSnapshot()
		logBytes := len(files["log-0"]) + len(files["log-1"])
		if logBytes > 8<<20 {
			return fmt.Errorf("the log of %s has %d bytes", h.name, logBytes)
		}
		// A replica trims its entries at the first heartbeat after a sync. A quiescent leader sends one per ElectionTimeout.
		var trimDeadline time.Duration
		for _, d := range h.process.databases {
			trimDeadline = max(trimDeadline, d.syncedAt+r.limits.ElectionTimeout+r.limits.HeartbeatInterval)
		}
		if err := r.WaitUntil(trimDeadline-r.Elapsed(), h.checkRetainedBytes); err != nil {
			return err
		}
	}
	return r.WaitUntil(30*time.Second, r.checkPartFilesAreRemoved)
}

// checkRetainedBytes requires that every follower has all entries, so that only those since the databases' last sync remain.
func (h *host) checkRetainedBytes() error {
	files := h.disk.TakeSnapshot()
	logBytes := len(bytes.TrimRight(files["log-0"], "\x00")) + len(bytes.TrimRight(files["log-1"], "\x00")) // Without preallocated space.
	for _, name := range h.listPartFiles() {
		logBytes += len(files[name])
	}
	var entryCount uint64
	for _, status := range h.process.node.ListStatuses() {
		if d := h.process.databases[status.Instance]; d != nil {
			entryCount += status.LastIndex - min(d.syncedIndex, status.LastIndex)
		}
	}
	if retainedBytes := h.process.node.GetCounters().RetainedBytes; retainedBytes > uint64(logBytes)+entryCount*entryOverheadBytes {
		return fmt.Errorf("%s retains %d bytes for %d unsynced entries and a log of %d bytes", h.name, retainedBytes, entryCount, logBytes)
	}
	return nil
}

func (r *run) checkPartFilesAreRemoved() error {
	for _, h := range r.hosts {
		if names := h.listPartFiles(); len(names) > 0 {
			return fmt.Errorf("%s keeps %q, although every replica has every change", h.name, names)
		}
	}
	return nil
}

func (h *host) listPartFiles() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(h.disk.TakeSnapshot())), func(name string) bool { return !strings.HasPrefix(name, "parts-") })
}

func (r *run) describeReplicas(i *instance) (description string) {
	for _, h := range r.hosts {
		if status, hasReplica := h.getStatus(i.name); hasReplica {
			description += fmt.Sprintf("\n  %s: %+v", h.address, status)
		}
	}
	return description
}
