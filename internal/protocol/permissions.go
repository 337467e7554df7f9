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
