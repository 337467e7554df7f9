package protocol

import (
	"cmp"
	"maps"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/workflow"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// A re-drive that depends on the hooks of a failed child asks that child's callee, which asks those of its own children. Nothing is
// stored: the re-drive plans again after each stepReuseRetryDelay, which repeats a lost query.

// effectReportLifetime is the time for which a report is used. A re-drive of a failed compensation can outdate one.
const effectReportLifetime = 5 * stepReuseRetryDelay

// effectReports has the recent reports about failed children. Only committed records cause one, so no rollback affects it.
type effectReports struct {
	byCall map[base.CallID]effectReport
	// prunedAt is the monotonic time at which the expired reports were last deleted.
	prunedAt time.Duration
}

type effectReport struct {
	state      wire.EffectState
	receivedAt time.Duration
}

// queryEffect returns the latest report about the failed or cancelled child, and asks for the next one.
func (m *Machine) queryEffect(child *record.CallRecord) wire.EffectState {
	ch := m.findChannelOfSteps(child)
	if ch == nil {
		return wire.EffectUnknown
	}
	if s := ch.peer.session; s == nil {
		m.requestConnection(ch.peer)
	} else if s.hasVersion7() {
		m.sendAfterCommit(s, &wire.EffectQuery{CallID: child.ID, Origin: getStepOrigin(child), Method: child.Method})
	} else {
		return wire.EffectUnknown
	}
	if report, found := m.effectReports.byCall[child.ID]; found && m.now.Monotonic-report.receivedAt < effectReportLifetime {
		return report.state
	}
	return wire.EffectPending
}

// findChannelOfSteps returns the channel of the callee that has the steps of child, or nil if that callee is unknown or is gone.
func (m *Machine) findChannelOfSteps(child *record.CallRecord) *channel {
	bound, err := *child, error(nil)
	for err == nil && bound.Channel == 0 && !bound.GetOptions().Origin.IsZero() {
		bound, err = m.ReadCall(&Draft{}, bound.Options.Redrives)
	}
	if err != nil || bound.Channel == 0 || bound.Error != nil && bound.Error.Code == base.CodeResolved {
		return nil
	}
	ch := m.getChannel(bound.Channel)
	if _, isListed := m.directory.GetInstance(ch.Peer); !isListed || ch.Retired {
		return nil
	}
	return ch
}

func (m *Machine) receiveEffectQuery(s *session, query *wire.EffectQuery) {
	m.forceCommit() // A deposed leader lacks the later re-drives.
	m.sendAfterCommit(s, &wire.EffectReport{CallID: query.CallID, State: m.getEffectState(s.channel.Peer, query)})
}

// getEffectState answers the query of the instance caller.
func (m *Machine) getEffectState(caller string, query *wire.EffectQuery) wire.EffectState {
	if !m.started.Get() { // The handler may yet be registered.
		return wire.EffectPending
	}
	target := cmp.Or(m.methods[query.Method], newMethod(query.Method))
	redrive := record.RunRecord{Redrive: &record.RunRedrive{Origin: query.Origin, Redrives: query.CallID}}
	switch failed, err := m.loadFailedRun(&redrive, caller); {
	case failed.ID == 0 && target.has(ShortHandler), target.policy.IsTransactional && len(m.storage.ListSteps(failed.ID)) == 0:
		return wire.EffectTransactional
	case err != nil:
		return wire.EffectUnknown
	default:
		return workflow.NewSteps(m.storage, failed.ID).AssessUndoing(redriveCalls{machine: m, method: target}, failed)
	}
}

func (m *Machine) receiveEffectReport(report *wire.EffectReport) {
	reports, now := &m.effectReports, m.now.Monotonic
	if reports.byCall == nil {
		reports.byCall = map[base.CallID]effectReport{}
	}
	if now-reports.prunedAt >= effectReportLifetime {
		reports.prunedAt = now
		maps.DeleteFunc(reports.byCall, func(_ base.CallID, stored effectReport) bool { return now-stored.receivedAt >= effectReportLifetime })
	}
	reports.byCall[report.CallID] = effectReport{report.State, now}
}
