package mux

import (
	"errors"
	"fmt"
	"net"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// ReportProtocol is the node protocol by which a node learns the id of its deployment.
const ReportProtocol = "reports"

// ErrOtherDeployment ends the dials to a node that has another deployment id than its service.
var ErrOtherDeployment = errors.New("the node belongs to another deployment")

// SetDeployment sets the id that handshake replies carry, and closes the links to nodes of the service that have another one. With the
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
				m.sendHandshakeReply(l) // The peer compares the id with its lock.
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
	expected := m.deployment
	if service != m.options.Service {
		expected = m.findLockedID(service)
	}
	if expected != 0 && id != expected {
		return base.Errorf(base.CodePermissionDenied, "%w of service %q: its id is %016x, not %016x", ErrOtherDeployment, service, id, expected)
	}
	return nil
}

// isUnjoined reports whether l leads to a deployment of the service that this node has not joined.
func (m *Mux) isUnjoined(l *link) bool {
	return l.hasOtherID || m.isJoining && l.service == m.options.Service && l.deployment != 0
}

func (m *Mux) checkJoined(l *link, endpoint *Endpoint) error {
	if m.isUnjoined(l) && endpoint.name != "/"+ReportProtocol {
		return fmt.Errorf("node %q has not joined deployment %016x", m.options.Node, l.deployment)
	}
	return m.checkLock(l)
}
