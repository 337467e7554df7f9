package node

import (
	"errors"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol/fencing"
)

const (
	// A node does not run an instance for a backoff after it has failed with it, so that another node does.
	minBackoff = time.Second
	maxBackoff = 30 * time.Second
	// diskFullTimeout is how long transactions must keep failing for lack of space before the instance is handed over.
	diskFullTimeout = 300 * time.Millisecond

	// No other node runs the instance of a pinned node. reopenDelay separates two of its engines that fail within reopenWindow,
	// of which at most maxCorruptEngines may find the database corrupt. Each of those got it from another replica, so the damage
	// is then in all of them.
	reopenDelay       = 200 * time.Millisecond
	reopenWindow      = time.Minute
	maxCorruptEngines = 3
)

// failures is the history of an instance's failures on this node.
type failures struct {
	// problem is the latest one, and lastFailureTime is when a pinned node had it.
	problem         error
	lastFailureTime time.Duration
	// failureCount counts them since the instance last ran stably. On a pinned node, only corrupt databases count.
	failureCount int
	backoffEnd   time.Duration
	// fenceTerm is the term in which the latest engine found the database fenced, or 0.
	fenceTerm uint64
}

// isRepairable reports whether an engine has stopped because of its own replica only.
func isRepairable(cause error) bool {
	return !base.IsPermanent(cause) &&
		slices.Contains([]base.Code{base.CodeMoved, base.CodeCorrupt, base.CodeStorageFailed, base.CodeDiskFull}, base.GetCode(cause))
}

// getReplicaFailure returns why the node's replica of an instance cannot be used, if no other replica can repair that.
func (n *Node) getReplicaFailure(name string) error {
	if err := n.statuses[name].Err; err != nil && base.GetCode(err) != base.CodeDiskFull {
		return err
	}
	return nil
}

// handleEngineStop decides when the node runs an instance again, whose engine has stopped with cause.
func (n *Node) handleEngineStop(stopped *instance, cause error) {
	if version, isTooNew := engine.GetRefusedSchemaVersion(cause); isTooNew {
		stopped.schemaVersion = max(stopped.schemaVersion, version)
	}
	if stopped.fenceTerm = 0; base.GetCode(cause) == base.CodeFenced && !stopped.isRecovering {
		stopped.fenceTerm = stopped.getTerm()
	}
	switch {
	case stopped.isRecovering:
	case errors.Is(cause, fencing.ErrNewDatabase) && n.hasRestoredFile(stopped.name): // A pinned node continues too.
		n.startBackoff(stopped, cause)
	case n.isPinned():
		n.scheduleReopen(stopped, cause)
	case base.GetCode(cause) != base.CodeMoved && (!n.isLeaving || n.mustKeepRunning(stopped.name)):
		n.logger.Warn("the node does not run the instance until a backoff has passed", "instance", stopped.name, "error", cause)
		n.startBackoff(stopped, cause)
	}
}

// scheduleReopen stops a pinned node for good, unless another replica can repair cause.
func (n *Node) scheduleReopen(stopped *instance, cause error) {
	now := n.getTime()
	if stopped.lastFailureTime == 0 || now-stopped.lastFailureTime > reopenWindow {
		stopped.failureCount = 0
	} else {
		stopped.backoffEnd = now + reopenDelay
	}
	if stopped.lastFailureTime = now; base.GetCode(cause) == base.CodeCorrupt {
		stopped.failureCount++
	}
	canRepair := isRepairable(cause) && stopped.failureCount <= maxCorruptEngines
	switch {
	case canRepair && n.isLeaving && base.GetCode(cause) == base.CodeCorrupt:
		// The next start gets a snapshot. An operator who followed cause and restored a backup would lose commits.
		n.stopCause = errClosed
	case !canRepair || n.isLeaving:
		n.stopCause, n.isLeaving = cause, true
	}
}

func (n *Node) noteDiskFull(running *instance) {
	now := n.getTime()
	if now-running.lastDiskFullTime > 2*minBackoff {
		running.firstDiskFullTime = now
	}
	if running.lastDiskFullTime = now; now-running.firstDiskFullTime >= diskFullTimeout && now >= running.backoffEnd {
		n.startBackoff(running, base.Errorf(base.CodeDiskFull, "the disk of node %s is full", n.options.Self.Name))
	}
}

func (n *Node) startBackoff(failed *instance, cause error) {
	failed.problem, failed.backoffEnd = cause, n.getTime()+min(minBackoff<<min(failed.failureCount, 8), maxBackoff)
	failed.failureCount++
	if n.replicas != nil {
		n.replicas.SetCanRun(failed.name, false)
	}
}

func (f *failures) wasFenced() bool { return base.GetCode(f.problem) == base.CodeFenced }
