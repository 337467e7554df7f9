package replication

import "time"

// GetUnresponsiveDurations returns, for each connected peer that is expected to send frames, a lower bound of the time since its latest one.
func (n *Node) GetUnresponsiveDurations() map[string]time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	unresponsiveDurations := make(map[string]time.Duration, len(n.peers))
	for _, p := range n.peers {
		if p.isConnected() && n.clock-p.neededAt < n.limits.DemotionTimeout {
			unresponsiveDurations[p.name] = max(n.clock-p.lastReceivedAt-n.getTickInterval(), 0)
		}
	}
	return unresponsiveDurations
}

// ListOverduePeers returns the connected peers that have missed two heartbeats, although neither node is quiescent.
func (n *Node) ListOverduePeers() (names []string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, p := range n.peers {
		if p.isConnected() && p.neededAt == n.clock && !n.hasExtendedTimeout(p) && n.clock-p.lastReceivedAt > 2*n.limits.HeartbeatInterval {
			names = append(names, p.name)
		}
	}
	return names
}
