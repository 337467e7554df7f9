package protocol

// A restart on the same host has closed every connection, so each caller with an open call dials within Limits.MaxDialBackoff.
// Dialing it too would double its TLS handshake. The instance therefore dials those callers only once the others have stopped arriving.

func (m *Machine) awaitDial(p *peer) {
	p.isAwaited = true
	m.armAwaitedDialTimer()
}

func (m *Machine) armAwaitedDialTimer() {
	m.armTimer(&m.fencing.awaitedDialTimer, 2*m.limits.MaxDialBackoff, timerFunc((*Machine).dialAwaitedPeers))
}

// noteArrival follows the handshake with p.
func (m *Machine) noteArrival(p *peer) {
	if p.isAwaited {
		p.isAwaited = false
		m.armAwaitedDialTimer()
	}
}

func (m *Machine) dialAwaitedPeers() {
	for _, p := range m.listPeers() {
		if p.isAwaited {
			p.isAwaited = false
			m.markForReconcile(p)
		}
	}
}
