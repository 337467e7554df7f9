package protocol

import (
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// SaveUnknownOutcome keeps the transactional handler of a from counting as without an effect once its run has failed.
func (m *Machine) SaveUnknownOutcome(a *Attempt) {
	m.editRun(a.run)
	a.run.HasSteps = true
	m.storage.SaveStep(a.run.ID, record.Step{StepKey: record.HandlerWorkKey})
}

// resolveCommittedTarget is resolveTarget, but accepts a call that is committed in an outside database if the directory only omits a
// callee that this instance has met. The call then waits like one that was made before that change of the directory.
func (m *Machine) resolveCommittedTarget(draft *Draft, request *CallRequest) (wire.Shard, string, error) {
	shard, instance, err := m.resolveTarget(draft, request)
	if err == nil || !request.IgnoresBacklogLimit || !request.SameInstanceAs.IsZero() || request.Instance != "" && request.RoutingKey != "" {
		return shard, instance, err
	}
	_, isListed := m.directory.GetInstance(request.Instance)
	isOmitted := base.GetCode(err) == base.CodeUnknownService || request.Instance != "" && !isListed
	switch {
	case !isOmitted || !slices.ContainsFunc(m.channels, func(ch *channel) bool {
		return ch.Service == request.Method.Service && (request.Instance == "" || ch.Peer == request.Instance)
	}):
		return shard, instance, err
	case request.RoutingKey != "":
		return wire.Shard(directory.GetShard(request.RoutingKey)), "", nil
	}
	return wire.NoShard, request.Instance, nil
}
