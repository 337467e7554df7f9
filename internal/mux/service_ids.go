package mux

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// Each handshake reply has the id of its sender's service, which the receiver compares with its lock of that service.
//
//   - A link with another id is closed, unless one end replaces the id of the other. It then carries only reports.
//   - A link to a service without a lock stays open, so that "init" can read its handshake reply, but carries no stream and no location.
//   - A node without an id is accepted. It runs no instance, unless it is a recovery or a single copy of b445def9.
//   - So is a node of b445def9 whose service has no lock yet.

// probedNodeCount is the number of nodes of each other service that ProbeServices dials.
const probedNodeCount = 3

// findLockedID returns the id that the nodes of another service must have, or 0.
func (m *Mux) findLockedID(service string) uint64 {
	if m.options.IsDevelopment {
		return uint64(directory.DevelopmentID)
	}
	if lock := m.options.GetDirectory().GetLock(service); lock != nil {
		return uint64(lock.ID)
	}
	return 0
}

// checkLock returns an error if the service of l needs a lock that this node lacks.
func (m *Mux) checkLock(l *link) error {
	if l.service == m.options.Service || l.deployment == 0 || !l.usesLocks || m.options.AcceptsUnlockedServices || m.findLockedID(l.service) != 0 {
		return nil
	}
	return fmt.Errorf(`node %q has no lock of service %q; distribute the file that "callkernel init %[2]s" writes`, m.options.Node, l.service)
}

// SetReplacedID says which id of the service this node asks the others to forget, or 0. An interrupted "init --replace" can leave
// nodes with both ids, and those with the old one must still receive the next request.
func (m *Mux) SetReplacedID(id directory.ServiceID) {
	m.updateFromEndpoint(func(due *events) {
		if m.replacedID == uint64(id) {
			return
		}
		m.replacedID = uint64(id)
		for _, l := range m.listOpenLinks() {
			if l.hasOtherID {
				m.closeLink(l, net.ErrClosed, due)
			}
		}
	})
}

func (m *Mux) isReplacement(l *link, handshakeReply controlFrame) bool {
	return l.service == m.options.Service && (handshakeReply.deployment == m.replacedID || handshakeReply.replacedID == m.deployment)
}

// CheckLocks follows a change of the directory's locks, and closes the links that contradict them.
func (m *Mux) CheckLocks() {
	m.updateFromEndpoint(func(due *events) {
		for _, l := range m.listOpenLinks() {
			if err := m.checkDeployment(l.service, l.deployment); err != nil {
				m.closeLink(l, err, due)
			} else {
				m.noteServiceID(l)
			}
		}
	})
}

func (m *Mux) noteServiceID(l *link) {
	if _, isListed := m.options.GetDirectory().GetService(l.service); isListed && m.checkLock(l) != nil {
		m.unlockedServices[l.service] = true
	}
	if l.service != m.options.Service && l.deployment != 0 && l.deployment == m.findLockedID(l.service) && m.metIDs[l.service] != l.deployment {
		if m.metIDs[l.service] = l.deployment; m.options.NoteService != nil {
			m.options.NoteService()
		}
	}
}

// HasMetService reports whether id is that of the latest node of service that has matched its lock.
func (m *Mux) HasMetService(service string, id directory.ServiceID) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.metIDs[service] == uint64(id)
}

// ListUnlockedServices returns the sorted services of the directory that have no lock, although one of their nodes has connected.
func (m *Mux) ListUnlockedServices() []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	maps.DeleteFunc(m.unlockedServices, func(service string, _ bool) bool {
		_, isListed := m.options.GetDirectory().GetService(service)
		return !isListed || m.findLockedID(service) != 0
	})
	return slices.Sorted(maps.Keys(m.unlockedServices))
}

// ServiceProbe asks a few nodes of each other service which id their locks have for this one. Mux.mutex guards it.
type ServiceProbe struct {
	mux *Mux
	// links holds the link to each target that has been dialed, or nil if that has failed at once.
	links map[string]*link
	// acceptedAt is when the probe first saw that the host of a target had accepted the present link.
	acceptedAt map[*link]time.Duration
	// silentTargets have left an accepted link unanswered for silenceThreshold.
	silentTargets map[string]bool
}

// silenceThreshold distinguishes a process that does not answer from a proxy that accepts a connection and closes it.
const silenceThreshold = time.Second

// NewServiceProbe returns a probe that has dialed no node yet.
func (m *Mux) NewServiceProbe() *ServiceProbe {
	return &ServiceProbe{mux: m, links: map[string]*link{}, acceptedAt: map[*link]time.Duration{}, silentTargets: map[string]bool{}}
}

// CollectIDs continues the probe, and returns the ids by the name of the node that stores them. isComplete says that each dialed node
// has answered or refused the connection.
func (p *ServiceProbe) CollectIDs() (ids map[string]directory.ServiceID, isComplete bool) {
	m := p.mux
	m.mutex.Lock()
	defer m.mutex.Unlock()
	ids, isComplete = map[string]directory.ServiceID{}, true
	for _, name := range m.options.GetDirectory().ListAllServices() {
		if name == m.options.Service {
			continue
		}
		service, _ := m.options.GetDirectory().GetService(name)
		targets, err := m.listTargets(service, m.options.Node)
		isComplete = isComplete && !errors.Is(err, ErrLookupPending)
		for _, target := range targets[:min(len(targets), probedNodeCount)] {
			p.askNode(target, name)
		}
	}
	for _, l := range p.links {
		if l == nil {
			continue
		}
		if isComplete = isComplete && (l.isClosed || l.hasExpectedID); l.expectedID != 0 && l.expectedID != uint64(directory.DevelopmentID) {
			ids[l.node] = directory.ServiceID(l.expectedID)
		}
	}
	return ids, isComplete
}

// ListSilentNodes follows CollectIDs, and returns the sorted targets whose host has accepted a connection, but which have not answered.
// A target stays silent between two dials, until it answers or refuses one.
func (p *ServiceProbe) ListSilentNodes() (targets []string) {
	m := p.mux
	m.mutex.Lock()
	defer m.mutex.Unlock()
	observer, _ := m.network.(base.DialObserver)
	now, acceptedAt := m.options.Scheduler.Now().Monotonic, map[*link]time.Duration{}
	for _, target := range slices.Sorted(maps.Keys(p.links)) {
		l := p.links[target]
		if l == nil || l.isClosed || l.hasExpectedID {
			continue
		}
		isAccepted := l.conn != nil || observer != nil && observer.HasAcceptedDial(l.dialedTarget)
		if isAccepted {
			acceptedAt[l] = cmp.Or(p.acceptedAt[l], now)
			p.silentTargets[target] = p.silentTargets[target] || now-acceptedAt[l] >= silenceThreshold
		}
		if isAccepted || p.silentTargets[target] {
			targets = append(targets, target)
		}
	}
	p.acceptedAt = acceptedAt
	return targets
}

func (p *ServiceProbe) askNode(target, service string) {
	l, isDialed := p.links[target]
	// The network abandons a dial when the peer's own connection arrives first.
	if !isDialed || l != nil && l.isClosed && !l.isRefused && !l.isMultiplexed && !l.hasExpectedID {
		if l, _ = p.mux.getLink(linkKey{target: target}, service); l != nil { // A node that cannot be dialed is not asked.
			l.hasExpectedID = false // The peer's lock may have changed since its latest handshake reply.
		}
		p.links[target] = l
	}
	if l != nil && l.isMultiplexed && !l.isClosed && !l.hasExpectedID {
		l.sendOffer()
	}
}
