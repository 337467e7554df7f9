package servicewide

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// Finding names the list of a base.RecoveryReport that has a call.
type Finding string

// The findings that need an operator.
const (
	LostEffect   Finding = "lost_effect"
	LostCall     Finding = "lost_call"
	ExtraEffect  Finding = "extra_effect"
	AbandonedRun Finding = "abandoned_run"
	InDoubt      Finding = "in_doubt"
)

// RestoreReport joins the recoveries of a service's instances. Calls is complete only if UnreachablePeers and Unaccounted are empty. It cannot
// have a call between two restored instances that both have lost.
type RestoreReport struct {
	Service          string                 `json:"service"`
	Instances        []RestoredInstance     `json:"instances"`
	Calls            []ReportedCall         `json:"calls"`
	UnreachablePeers []base.UnreachablePeer `json:"unreachable_peers"`
	Unaccounted      []UnaccountedPeriod    `json:"unaccounted"`
}

// RestoredInstance is an instance that was downloaded or recovered.
type RestoredInstance struct {
	Instance string `json:"instance"`
	// RestoredUntil and Warning are those of base.RestoreStatus. They are zero if the nodes already had the instance's file.
	RestoredUntil time.Time `json:"restored_until,omitzero"`
	Warning       string    `json:"warning,omitzero"`
	// Incarnation is empty if every peer has confirmed the database.
	Incarnation string `json:"incarnation,omitzero"`
}

// ReportedCall is a call that is lost or doubtful.
type ReportedCall struct {
	Finding Finding `json:"finding"`
	base.RecoveryEntry
}

// UnaccountedPeriod is a period of one instance.
type UnaccountedPeriod struct {
	Instance string `json:"instance"`
	base.UnaccountedPeriod
}

// buildRestoreReport takes the successive reports of each recovered instance.
func buildRestoreReport(service string, downloads map[string]base.RestoreStatus, reports [][]base.RecoveryReport) RestoreReport {
	joined := RestoreReport{Service: service, Unaccounted: []UnaccountedPeriod{}}
	instances, unreachable := map[string]RestoredInstance{}, map[string]base.UnreachablePeer{}
	for name, status := range downloads {
		if status.State == base.RestoreDownloaded {
			instances[name] = RestoredInstance{Instance: name, RestoredUntil: status.RestoredUntil, Warning: status.Warning}
		}
	}
	var lastReports []base.RecoveryReport
	for _, successive := range reports {
		if len(successive) > 0 {
			last := successive[len(successive)-1]
			instance := instances[last.Instance]
			instance.Instance, instance.Incarnation = last.Instance, last.Incarnation
			instances[last.Instance], lastReports = instance, append(lastReports, last)
		}
	}
	for _, last := range lastReports {
		for _, peer := range last.UnreachablePeers {
			unreachable[peer.Instance] = peer
		}
		for _, period := range last.Unaccounted {
			if _, isRestored := instances[period.Peer]; !isRestored {
				joined.Unaccounted = append(joined.Unaccounted, UnaccountedPeriod{last.Instance, period})
			}
		}
	}
	joined.Instances, joined.UnreachablePeers, joined.Calls = listByKey(instances), listByKey(unreachable), joinCalls(reports)
	return joined
}

func listByKey[Value any](values map[string]Value) []Value {
	list := []Value{}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		list = append(list, values[key])
	}
	return list
}

// joinCalls lists a call once for each finding and callee, with its latest state. A doubt counts only if the last report still has it.
func joinCalls(reports [][]base.RecoveryReport) []ReportedCall {
	type callKey struct {
		finding Finding
		id      base.CallID
		callee  string
	}
	calls := map[callKey]ReportedCall{}
	for _, successive := range reports {
		for index, report := range successive {
			entries := map[Finding][]base.RecoveryEntry{
				LostEffect: report.LostEffects, LostCall: report.LostCalls, ExtraEffect: report.ExtraEffects, AbandonedRun: report.AbandonedRuns,
			}
			if index == len(successive)-1 {
				entries[InDoubt] = report.InDoubt
			}
			for finding, list := range entries {
				for _, entry := range list {
					calls[callKey{finding, entry.CallID, entry.Callee}] = ReportedCall{finding, entry}
				}
			}
		}
	}
	joined := slices.AppendSeq([]ReportedCall{}, maps.Values(calls))
	slices.SortFunc(joined, func(a, b ReportedCall) int {
		return cmp.Or(cmp.Compare(a.Finding, b.Finding), cmp.Compare(a.Caller, b.Caller), cmp.Compare(a.CallID.Counter, b.CallID.Counter),
			cmp.Compare(a.CallID.Epoch, b.CallID.Epoch), cmp.Compare(a.Callee, b.Callee))
	})
	return joined
}
