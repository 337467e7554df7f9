package cluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// reconnectTimeout is how long after a fault a node's view of the other nodes may be outdated.
const reconnectTimeout = 5 * time.Second

// BeginShutdown precedes a call of Shutdown. checkResult returns its argument, or nil for ErrReplicasNeeded, since the disk stays.
// With ChecksShutdowns, that refusal is an error too if the service's other nodes have run without a fault throughout, and are ready.
// A reset of this node's connections during the shutdown is a fault at their other ends too, for reconnectTimeout.
func (p *Process) BeginShutdown() (checkResult func(error) error) {
	c, service := p.Instance.Cluster, p.Instance.Service
	startedAt, processes := c.Elapsed(), c.ListProcesses(service)
	return func(err error) error {
		if base.GetCode(err) != base.CodeReplicasNeeded {
			return err
		}
		explainsRefusal := func(member *Instance) bool {
			return member.HasFaultSince(max(startedAt-reconnectTimeout, 1)) && (member != p.Instance || !p.hasRestartFault) ||
				member.Process != p && !member.isReady()
		}
		hasRecentReset := p.Instance.connectionResetAt >= max(startedAt, c.Elapsed()-reconnectTimeout, 1)
		if !c.ChecksShutdowns || !p.IsAlive() || !slices.Equal(processes, c.ListProcesses(service)) ||
			hasRecentReset || slices.ContainsFunc(c.ListMembers(service), explainsRefusal) {
			c.Counters["shutdown_refusal_explained"]++
			return nil
		}
		return fmt.Errorf("G10: every other node is ready, but Shutdown has returned: %w", err)
	}
}

func (i *Instance) isReady() bool {
	if i.IsNode() {
		return i.CheckNodeReady() == nil
	}
	return i.CheckServing() == nil && i.Process.Kernel.CheckReady() == nil
}
