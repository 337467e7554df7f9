package mux

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// ReportProtocol is the node protocol by which a node learns the id of its deployment.
const ReportProtocol = "reports"

// ErrOtherDeployment ends the dials to a node that has another deployment id than its service.
var ErrOtherDeployment = errors.New("the node belongs to another deployment")

// SetDeployment sets the id that greetings carry, and closes the links to nodes of the service that have another one. With the
// id 0, the node has yet to join a deployment, and shares only ReportProtocol with the nodes of any.
func (m *Mux) SetDeployment(id uint64) {
	m.updateFromEndpoint(func(due *events) {
		m.deployment, m.isJoining = id, id == 0
		for _, l := range m.listOpenLinks() {
			if err := m.checkDeployment(l.service, l.deployment); l.service == m.options.Service && err != nil {
				m.closeLink(l, err, due)
				continue
			}
			if l.isMultiplexed && id != 0 && l.node != m.options.Node {
				m.sendGreeting(l) // The peer may know another deployment of this service.
			}
			if l.isMultiplexed && l.deployment != 0 && m.sharedLinks[linkKey{l.node, l.isInternal}] == nil {
				m.shareLink(l)
			}
		}
	})
}

// LeaveDeployment follows SetDeployment with 0, and closes the links to the nodes of the former deployment.
func (m *Mux) LeaveDeployment() {
	m.updateFromEndpoint(func(due *events) {
		for _, l := range m.listOpenLinks() {
			if l.service == m.options.Service && l.node != m.options.Node {
				m.closeLink(l, net.ErrClosed, due)
			}
		}
	})
}

// SetIsolation closes the links to other services with cause, and refuses further ones until a call with nil. Those services
// then accept another deployment of this one.
func (m *Mux) SetIsolation(cause error) {
	m.updateFromEndpoint(func(due *events) {
		m.isolationCause = cause
		for _, l := range m.listOpenLinks() {
			if err := m.checkIsolation(l.service); l.isMultiplexed && err != nil {
				m.closeLink(l, err, due)
			}
		}
	})
}

func (m *Mux) checkIsolation(service string) error {
	if service == m.options.Service {
		return nil
	}
	return m.isolationCause
}

// SetAddress says that a node of the deployment has just answered at address.
func (m *Mux) SetAddress(node, address string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.addresses[node] = address
}

// findNode returns a node of the directory, or one of this service that only the record has.
func (m *Mux) findNode(name string) (directory.Instance, bool) {
	if node, isListed := m.options.GetDirectory().GetNode(name); isListed || m.options.FindMember == nil {
		return node, isListed
	}
	address := m.options.FindMember(name)
	return directory.Instance{Name: name, Service: m.options.Service, Address: address}, address != ""
}

func (m *Mux) checkDeployment(service string, id uint64) error {
	if id == 0 {
		return nil
	}
	if expected := m.findDeployment(service); expected != 0 && id != expected {
		return base.Errorf(base.CodePermissionDenied, "%w of service %q: %016x, not %016x", ErrOtherDeployment, service, id, expected)
	}
	return nil
}

// findDeployment returns the id that the nodes of service must have, or 0. That of another service comes from the oldest confirmed
// link to a node that the directory or DNS still lists. It is not stored, so a service that is restored with a new id is accepted.
func (m *Mux) findDeployment(service string) uint64 {
	if service == m.options.Service {
		return m.deployment
	}
	if m.options.UsesLocks {
		return m.findLockedID(service)
	}
	var addresses []string
	if settings, _ := m.options.GetDirectory().GetService(service); settings.DNS != "" {
		addresses, _ = m.options.ListAddresses(settings) // A failed lookup keeps the last answer.
	}
	var oldest *link
	for _, l := range m.openLinks {
		if l.service != service || l.deployment == 0 || m.needsConfirmation(l) || oldest != nil && oldest.number < l.number {
			continue
		}
		if _, isListed := m.options.GetDirectory().GetNode(l.dialedTarget); isListed || slices.Contains(addresses, l.dialedTarget) {
			oldest = l
		}
	}
	if oldest == nil {
		return 0
	}
	return oldest.deployment
}

// isUnjoined reports whether l leads to a deployment of the service that this node has not joined.
func (m *Mux) isUnjoined(l *link) bool {
	return m.isJoining && l.service == m.options.Service && l.deployment != 0
}

func (m *Mux) checkJoined(l *link, endpoint *Endpoint) error {
	if m.isUnjoined(l) && endpoint.name != "/"+ReportProtocol {
		return fmt.Errorf("node %q has not joined deployment %016x", m.options.Node, l.deployment)
	}
	return m.checkLock(l)
}
