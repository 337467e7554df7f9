package replication

import "time"

// GetPeerSilences returns, for each connected peer that is expected to send frames, a lower bound of the time since its latest one.
func (n *Node) GetPeerSilences() map[string]time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	silences := make(map[string]time.Duration, len(n.peers))
	for _, p := range n.peers {
		if p.isConnected() && n.clock-p.neededAt < n.limits.DemotionTimeout {
			silences[p.name] = max(n.clock-p.heardAt-n.getTickInterval(), 0)
		}
	}
	return silences
}
