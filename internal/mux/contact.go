package mux

import "slices"

// probedNodeCount is the number of links, and of further nodes, that one call of ProbeOtherServices uses.
const probedNodeCount = 2

// noteContact records a frame of l that comes from another service. A link without a greeting counts once it carries calls.
func (m *Mux) noteContact(l *link, frame []byte) {
	if l.service != m.options.Service && (l.isMultiplexed || !IsMultiplexed(frame)) {
		m.hasContact, l.hasContact = true, true
	}
}

// TakeContact reports whether a node of another service has reached this one since the previous call. A link counts
// as a contact while its frames are not read, and while it belongs to an older release, which answers no probe.
func (m *Mux) TakeContact() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	hasContact := m.hasContact || slices.ContainsFunc(m.listOpenLinks(), func(l *link) bool {
		return l.hasContact && (l.pausedCount > 0 || !l.isMultiplexed)
	})
	m.hasContact = false
	return hasContact
}

// ProbeOtherServices asks a few nodes of other services for a greeting. With shouldDial, it also dials further ones.
func (m *Mux) ProbeOtherServices(shouldDial bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	links := slices.DeleteFunc(m.listOpenLinks(), func(l *link) bool { return !l.isMultiplexed || l.service == m.options.Service })
	for range min(probedNodeCount, len(links)) {
		m.probeCount++
		links[m.probeCount%len(links)].sendOffer()
	}
	if !shouldDial {
		return
	}
	snapshot := m.options.GetDirectory()
	instances := slices.DeleteFunc(slices.Clone(snapshot.ListNames()), func(name string) bool {
		instance, _ := snapshot.GetInstance(name)
		return instance.Service == m.options.Service
	})
	for range min(probedNodeCount, len(instances)) {
		m.searchCount++
		if target, service, err := m.chooseTarget(instances[m.searchCount%len(instances)]); err == nil {
			_, _ = m.getLink(linkKey{target: target}, service) // The next probe tries another node.
		}
	}
}
