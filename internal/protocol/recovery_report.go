package protocol

import (
	"cmp"
	"maps"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// finding selects a list of a base.RecoveryReport.
type finding int

const (
	findingRecovered finding = iota
	findingLostEffect
	findingExtraEffect
	findingLostCall
	findingAbandonedRun
	findingInDoubt
	findingCount
)

// findingKey includes the callee, since one call can have extra effects at several.
type findingKey struct {
	id     base.CallID
	callee string
}

func newRecoveryEntry(id base.CallID, name base.MethodName, caller, callee string, state base.State) base.RecoveryEntry {
	return base.RecoveryEntry{CallID: id, Method: name.String(), Caller: caller, Callee: callee, State: state}
}

// addFinding needs no undo, because a transaction that is run again finds the same.
func (m *Machine) addFinding(kind finding, entry base.RecoveryEntry) {
	switch {
	case m.recovery == nil && kind == findingLostCall:
		m.log.logger.Warn("a peer ran a call that was made in lost commits",
			"call", entry.CallID, "method", entry.Method, "peer", entry.Callee, "state", entry.State)
	case m.recovery == nil && kind == findingExtraEffect:
		m.log.logger.Warn("a peer ran a call whose state does not come from that run",
			"call", entry.CallID, "method", entry.Method, "peer", entry.Callee, "state", entry.State)
	case m.recovery == nil: // Only a recovery has a report.
	default:
		m.recovery.storeFinding(&m.recovery.findings[kind], entry)
	}
}

func (r *recovery) storeFinding(findings *map[findingKey]base.RecoveryEntry, entry base.RecoveryEntry) {
	r.noteTags(entry.CallID, "")
	if *findings == nil {
		*findings = map[findingKey]base.RecoveryEntry{}
	}
	(*findings)[findingKey{entry.CallID, entry.Callee}] = entry
}

func (m *Machine) reportAbandonedRun(record *record.RunRecord) {
	m.addFinding(findingAbandonedRun, newRecoveryEntry(record.CallID, record.Method, m.GetPeerName(record.Channel), m.self.Name, base.StateInDoubt))
}

// BuildRecoveryReport returns the result of phase 2. isFinal is false if a peer that missed phase 1
// has objected since, so that phase 2 has to start again.
func (m *Machine) BuildRecoveryReport() (report base.RecoveryReport, isFinal bool) {
	state := m.recovery
	if m.meta.HasLostCommits() {
		return report, false
	}
	for _, c := range m.calls {
		if c.State == base.StateInDoubt {
			m.addFinding(findingInDoubt, newRecoveryEntry(c.ID, c.Method, m.self.Name, m.GetPeerName(c.Channel), c.State))
		}
	}
	m.findExtraEffects()
	report = base.RecoveryReport{
		Instance: m.self.Name, Incarnation: m.meta.Incarnation.String(), Reason: state.reason.Get(),
		Recovered: m.listFindings(state.findings[findingRecovered]), LostEffects: m.listFindings(state.findings[findingLostEffect]),
		LostCalls: m.listFindings(state.findings[findingLostCall]), AbandonedRuns: m.listFindings(state.findings[findingAbandonedRun]),
		ExtraEffects: m.listFindings(state.findings[findingExtraEffect]), InDoubt: m.listFindings(state.findings[findingInDoubt]),
		UnreachablePeers: []base.UnreachablePeer{}, Unaccounted: m.listUnaccountedPeriods(),
		EarlierLostEffects:  m.listFindings(state.earlierFindings[findingLostEffect]),
		EarlierExtraEffects: m.listFindings(state.earlierFindings[findingExtraEffect]),
		EarlierLostCalls:    m.listFindings(state.earlierFindings[findingLostCall]),
	}
	for _, scan := range listByKey(state.scans) {
		if p := scan.peer; m.findScan(p) != nil {
			unreachable := base.UnreachablePeer{Instance: p.name, Error: cmp.Or(p.dialer.LastError, errPeerNotReady).Error()}
			report.UnreachablePeers = append(report.UnreachablePeers, unreachable)
		}
	}
	return report, true
}

func sortFindings(findings map[findingKey]base.RecoveryEntry) []base.RecoveryEntry {
	entries := slices.AppendSeq([]base.RecoveryEntry{}, maps.Values(findings))
	slices.SortFunc(entries, func(a, b base.RecoveryEntry) int {
		return cmp.Or(cmp.Compare(a.Caller, b.Caller), cmp.Compare(a.CallID.Counter, b.CallID.Counter),
			cmp.Compare(a.CallID.Epoch, b.CallID.Epoch), cmp.Compare(a.Callee, b.Callee))
	})
	return entries
}
