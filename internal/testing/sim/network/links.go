package network

// LinkState is the condition of the path from one host to another.
type LinkState int

const (
	// LinkUp delivers every packet.
	LinkUp LinkState = iota
	// LinkDown delivers no packet, like a firewall rule. Dials in both directions time out, and open connections
	// deliver their data once the link is up again, as TCP's retransmissions do.
	LinkDown
	// LinkDiscarding opens and closes connections but discards their frames, like a faulty proxy.
	LinkDiscarding
)

// link is the path from one host to another.
type link struct {
	state LinkState
	// heldArrivals are the packets that wait for the end of LinkDown, in order.
	heldArrivals []func()
}

// AddAddress gives the host a further address.
func (h *Host) AddAddress(address string) { h.network.hosts[address] = h }

// RemoveAddress makes dials of one of the host's addresses time out, until a host gets it again.
func (h *Host) RemoveAddress(address string) { delete(h.network.hosts, address) }

// SetLinkState sets the state of the path from h to receiver. The opposite direction does not change.
func (h *Host) SetLinkState(receiver *Host, state LinkState) {
	previous := h.links[receiver]
	h.links[receiver] = link{state: state}
	for _, scheduleArrival := range previous.heldArrivals {
		scheduleArrival()
	}
}

func (h *Host) canDial(target *Host) bool {
	return target != nil && !target.IsPoweredOff && h.links[target].state != LinkDown && target.links[h].state != LinkDown
}

func (s LinkState) String() string { return [...]string{"up", "down", "discarding"}[s] }

// CountConnections returns the number of connections that the process of h has with other.
func (h *Host) CountConnections(other *Host) (count int) {
	if h.listener == nil {
		return 0
	}
	for _, conn := range h.listener.connections {
		if conn.remote.endpoint.host == other {
			count++
		}
	}
	return count
}
