package mux

// AwaitEndpoint delays new inbound links until e listens or closes. It is for a single copy that is loading its database, for
// which no other node can answer: a refused Hello may be the only proof that the database is outdated.
func (m *Mux) AwaitEndpoint(e *Endpoint) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.awaited = e
}

func (m *Mux) delayLink(l *link) {
	if m.awaited != nil && !l.isClosed && l.conn != nil {
		l.stopAlarm()
		l.pausedCount++
		l.conn.PauseReading()
		m.delayedLinks = append(m.delayedLinks, l)
	}
}

func (m *Mux) resumeDelayedLinks(e *Endpoint) {
	if m.awaited != e {
		return
	}
	for _, l := range m.delayedLinks {
		if l.pausedCount--; !l.isClosed {
			m.startAnswerTimeout(l)
			l.conn.ResumeReading()
		}
	}
	m.awaited, m.delayedLinks = nil, nil
}
