package node

import (
	"context"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/engine"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// withdrawCrashesOfLiveProcesses corrects the takeovers that have taken a closed connection for a crash. A reset or a refused dial
// can come from a firewall, so only the process itself can show the difference, by reporting again.
func (n *Node) withdrawCrashesOfLiveProcesses(running *instance) {
	if !running.isReady() || running.isWithdrawingCrash {
		return
	}
	isPredecessorAlive := running.hasPresumedCrash && n.members.isAlive(running.predecessor)
	liveProcessIDs := n.takeLiveProcesses(running)
	if !isPredecessorAlive && len(liveProcessIDs) == 0 {
		return
	}
	running.hasPresumedCrash, running.isWithdrawingCrash = running.hasPresumedCrash && !isPredecessorAlive, true
	current := running.engine
	n.scheduler.Go(func() {
		_ = current.Apply(n.lifetime, func(machine *protocol.Machine) error { // After a failure the crashes count, as unrelated ones do.
			if isPredecessorAlive {
				machine.WithdrawCrash()
			}
			machine.WithdrawEarlierCrashes(liveProcessIDs)
			return nil
		})
		n.update(func() { running.isWithdrawingCrash = running.isWithdrawingCrash && running.engine != current })
	})
}

// withdrawEarlierCrashes precedes the use of the stored counts, which include the takeovers whose leaders were deposed before they
// had reports of their predecessors.
func (n *Node) withdrawEarlierCrashes(ctx context.Context, started *instance, opened *engine.Engine) error {
	var presumedCrashes, liveProcessIDs []uint64
	err := opened.Read(ctx, func(machine *protocol.Machine) { presumedCrashes = machine.ListPresumedCrashes() })
	if err != nil || len(presumedCrashes) == 0 {
		return err
	}
	n.update(func() {
		if started.engine == opened {
			started.earlierCrashes = presumedCrashes
			liveProcessIDs = n.takeLiveProcesses(started)
		}
	})
	if len(liveProcessIDs) > 0 {
		_ = opened.Apply(ctx, func(machine *protocol.Machine) error { // After a failure the crashes count, as unrelated ones do.
			machine.WithdrawEarlierCrashes(liveProcessIDs)
			return nil
		})
	}
	return nil
}

// takeLiveProcesses removes the live processes from running.earlierCrashes, and returns them.
func (n *Node) takeLiveProcesses(running *instance) (liveProcessIDs []uint64) {
	running.earlierCrashes = slices.DeleteFunc(running.earlierCrashes, func(processID uint64) bool {
		isAlive := processID == n.processID
		for name := range n.members.byName {
			isAlive = isAlive || n.members.isAlive(runner{node: name, processID: processID})
		}
		if isAlive {
			liveProcessIDs = append(liveProcessIDs, processID)
		}
		return isAlive
	})
	return liveProcessIDs
}
