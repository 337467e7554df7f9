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
	findingLostCall
	findingAbandonedRun
	findingInDoubt
	findingCount
)

func newRecoveryEntry(id base.CallID, name base.MethodName, caller, callee string, state base.State) base.RecoveryEntry {
	return base.RecoveryEntry{CallID: id, Method: name.String(), Caller: caller, Callee: callee, State: state}
}

// addFinding needs no undo, because a transaction that is run again finds the same.
func (m *Machine) addFinding(kind finding, entry base.RecoveryEntry) {
	switch {
	case m.recovery == nil && kind == findingLostCall:
		m.log.logger.Warn("a peer ran a call that was made in lost commits",
			"call", entry.CallID, "method", entry.Method, "peer", entry.Callee, "state", entry.State)
	case m.recovery == nil: // Only a recovery has a report.
	case m.recovery.findings[kind] == nil:
		m.recovery.findings[kind] = map[base.CallID]base.RecoveryEntry{entry.CallID: entry}
	default:
		m.recovery.findings[kind][entry.CallID] = entry
	}
}

func (m *Machine) reportAbandonedRun(record *record.RunRecord) {
	m.addFinding(findingAbandonedRun, newRecoveryEntry(record.CallID, record.Method, m.GetPeerName(record.Channel), m.self.Name, base.StateInDoubt))
}

// findAbandonedRuns repeats the findings of an earlier recovery, which may have died before its report.
func (m *Machine) findAbandonedRuns() {
	for after, hasMore := base.RecordID(0), len(m.meta.Predecessors) > 0; hasMore; hasMore = after != 0 {
		var runs []record.RunRecord
		_, runs, after = m.storage.ListRecords(after, m.limits.BatchSize)
		for index := range runs {
			if runs[index].Abandoned {
				m.reportAbandonedRun(&runs[index])
			}
		}
	}
}

// BuildRecoveryReport returns the result of phase 2. isFinal is false if a peer that missed phase 1
// has objected since, so that phase 2 has to start again.
func (m *Machine) BuildRecoveryReport() (report base.RecoveryReport, isFinal bool) {
	state := m.recovery
	if m.meta.Fence != "" {
		return report, false
	}
	for _, c := range m.calls {
		if c.State == base.StateInDoubt {
			m.addFinding(findingInDoubt, newRecoveryEntry(c.ID, c.Method, m.self.Name, m.GetPeerName(c.Channel), c.State))
		}
	}
	report = base.RecoveryReport{
		Instance: m.self.Name, Incarnation: m.meta.Incarnation.String(), Reason: state.reason,
		Recovered: state.listFindings(findingRecovered), LostEffects: state.listFindings(findingLostEffect),
		LostCalls: state.listFindings(findingLostCall), AbandonedRuns: state.listFindings(findingAbandonedRun),
		InDoubt: state.listFindings(findingInDoubt), UnreachablePeers: []base.UnreachablePeer{},
	}
	for _, scan := range listByKey(state.scans) {
		if p := scan.peer; m.findScan(p) != nil {
			unreachable := base.UnreachablePeer{Instance: p.name, Error: cmp.Or(p.dialer.LastError, errPeerNotReady).Error()}
			report.UnreachablePeers = append(report.UnreachablePeers, unreachable)
		}
	}
	return report, true
}

func (r *recovery) listFindings(kind finding) []base.RecoveryEntry {
	entries := slices.AppendSeq([]base.RecoveryEntry{}, maps.Values(r.findings[kind]))
	slices.SortFunc(entries, func(a, b base.RecoveryEntry) int {
		return cmp.Or(cmp.Compare(a.Caller, b.Caller), cmp.Compare(a.CallID.Counter, b.CallID.Counter), cmp.Compare(a.CallID.Epoch, b.CallID.Epoch))
	})
	return entries
}
