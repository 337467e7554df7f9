package mux

import (
	"errors"
	"fmt"
	"net"

	"github.com/gulmarfreight/callkernel/internal/base"
)

var errUnanswered = errors.New("the node did not answer; it is unreachable, paused or of a release older than b445def9")

// findSharedLink returns the shared link to a node of service, or nil. Another service can have taken the address of key over.
func (m *Mux) findSharedLink(key linkKey, service string) *link {
	if l := m.sharedLinks[key]; l != nil && l.service == service {
		return l
	}
	return nil
}

// getLink returns the shared link to target, a node of service, and dials it if there is none.
func (m *Mux) getLink(key linkKey, service string) (*link, error) {
	if l := m.findSharedLink(key, service); l != nil {
		return l, nil
	}
	if key.target == m.options.Node {
		return m.openLocalLink(key)
	}
	if address, ok := m.addresses[key.target]; ok {
		return m.getLink(linkKey{address, key.isInternal}, service)
	}
	l, err := m.dialLink(key, service)
	if err == nil {
		m.sharedLinks[key] = l
	}
	return l, err
}

// dialLink returns a new link that no other stream shares yet.
func (m *Mux) dialLink(key linkKey, service string) (*link, error) {
	node, isListed := m.findNode(key.target)
	switch {
	case m.isClosed:
		return nil, net.ErrClosed
	case base.IsAddress(key.target):
		node.Address = key.target
	case !isListed || node.Service != service:
		return nil, fmt.Errorf("the address of node %q of service %q is not known", key.target, service)
	}
	l := m.newLink()
	l.dialedTarget, l.service, l.isInternal = key.target, service, key.isInternal
	m.dialingLinks[key.target] = append(m.dialingLinks[key.target], l)
	m.network.Dial(key.target, node.Address)
	return l, nil
}
