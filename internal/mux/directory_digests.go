package mux

import (
	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// directoryDigests say where the directory of a greeting's sender locates the two ends of a link. The nodes of one fleet share a
// directory, so they tell a node of that fleet from one that a stale DNS record has added.
type directoryDigests struct {
	// sender is 0 unless the sender's service has a DNS name. receiver is 0 until the sender has had a greeting.
	sender, receiver uint64
}

// linkEndCount is the number of directoryDigests.
const linkEndCount = 2

func (d directoryDigests) isIncomplete() bool { return d.sender != 0 && d.receiver == 0 }

// hashLocation covers the DNS name of service, or the address of its listed node. It is never 0.
func (m *Mux) hashLocation(service, node string) uint64 {
	settings, _ := m.options.GetDirectory().GetService(service)
	listed, _ := m.options.GetDirectory().GetNode(node)
	return hashAddresses(settings.DNS, listed.Address)
}

func hashAddresses(dnsAddress, listedAddress string) uint64 {
	return xxhash.Sum64String(dnsAddress+" "+listedAddress) | 1
}

// checkDigests refuses a node whose directory shows by itself that it belongs to another fleet. One that does not list this node
// may only lack the latest directory.
func (m *Mux) checkDigests(l *link) error {
	if l.deployment == 0 || l.deployment == m.findDeployment(l.service) {
		return nil
	}
	own, isListed := m.options.GetDirectory().GetNode(m.options.Node)
	switch receiver := l.digests.receiver; {
	case isListed && receiver != hashAddresses("", own.Address) && receiver != hashAddresses("", ""):
		return base.Errorf(base.CodePermissionDenied, "%w of service %q, or needs the new directory: it lists node %q at another address than %s",
			ErrOtherDeployment, l.service, own.Name, own.Address)
	case m.countMismatches(l) == linkEndCount:
		return base.Errorf(base.CodePermissionDenied, "%w of service %q: its directory locates both that service and node %q elsewhere",
			ErrOtherDeployment, l.service, m.options.Node)
	}
	return nil
}

func (m *Mux) computeDigests(l *link) (digests directoryDigests) {
	if own, _ := m.options.GetDirectory().GetService(m.options.Service); m.options.UsesLocks || own.DNS == "" || l.service == m.options.Service {
		return digests
	}
	if digests.sender = m.hashLocation(m.options.Service, m.options.Node); l.isMultiplexed {
		digests.receiver = m.hashLocation(l.service, l.node)
	}
	return digests
}

// countMismatches returns the number of ends of l that the directory of its node is known to locate elsewhere than this node's.
func (m *Mux) countMismatches(l *link) (count int) {
	if l.digests.sender != 0 && l.digests.sender != m.hashLocation(l.service, l.node) {
		count++
	}
	if l.digests.receiver != 0 && l.digests.receiver != m.hashLocation(m.options.Service, m.options.Node) {
		count++
	}
	return count
}
