package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// checkCaller returns an error unless the instances of service may call target.
func checkCaller(target *method, service string) error {
	if target.policy.RestrictsCallers && !slices.Contains(target.policy.AllowedCallers, service) {
		return base.Errorf(base.CodePermissionDenied, "service %q may not call %s", service, target.name)
	}
	return nil
}

// failIfForbidden fails a run that an earlier release accepted but did not start, if this release does not allow its caller.
func (m *Machine) failIfForbidden(r *run) (hasFailed bool) {
	if !r.task.method.policy.RestrictsCallers || r.State != base.StatePending {
		return false
	}
	instance, isListed := m.directory.GetInstance(r.channel.Peer)
	err := checkCaller(r.task.method, instance.Service)
	if !isListed || err == nil {
		return false
	}
	m.finishRun(r, base.StateFailed, nil, convertError(err))
	return true
}

// closeUnlistedSessions ends the sessions that the handshake would now refuse. Their calls wait until the peer is listed again.
func (m *Machine) closeUnlistedSessions() {
	for _, s := range m.listSessions() {
		if s.peer == nil || s.peer.name == m.self.Name {
			continue
		}
		if _, isListed := m.directory.GetInstance(s.peer.name); !isListed {
			m.closeSession(s, newUnlistedError(s.peer.name))
		}
	}
}
