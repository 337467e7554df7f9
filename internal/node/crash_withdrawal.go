package node

import (
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// withdrawCrashOfLivePredecessor corrects a takeover that has taken a closed connection for a crash. A reset or a refused dial
// can come from a firewall, so only the process itself can show the difference, by reporting again.
func (n *Node) withdrawCrashOfLivePredecessor(running *instance) {
	if !running.hasPresumedCrash || !running.isReady() || !n.members.isAlive(running.predecessor) {
		return
	}
	running.hasPresumedCrash, running.isWithdrawingCrash = false, true
	current := running.engine
	n.scheduler.Go(func() {
		_ = current.Apply(n.lifetime, (*protocol.Machine).WithdrawCrash) // After a failure the crash counts, as an unrelated one does.
		n.update(func() { running.isWithdrawingCrash = running.isWithdrawingCrash && running.engine != current })
	})
}
