package servicewide

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/archive"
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
	// EarlierCalls belong to earlier losses, whose reports have had them.
	EarlierCalls []ReportedCall `json:"earlier_calls"`
}

// RestoredInstance is an instance that was downloaded or recovered.
type RestoredInstance struct {
	Instance string `json:"instance"`
	// RestoredUntil and Warning are those of base.RestoreStatus. They are zero if the instance is not from the archive.
	RestoredUntil time.Time `json:"restored_until,omitzero"`
	Warning       string    `json:"warning,omitzero"`
	// Incarnation is empty if every peer has confirmed the database.
	Incarnation string `json:"incarnation,omitzero"`

	// restoreTime is base.RecoveryReport.RestoreTime.
	restoreTime time.Time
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
	recoveries := listRecoveries(reports)
	for _, recovery := range recoveries {
		if last := recovery.getLastReport(); !recovery.isEarlier {
			instances[last.Instance] = recovery.describeInstance(instances[last.Instance])
		}
	}
	for _, recovery := range recoveries {
		last := recovery.getLastReport()
		for _, peer := range last.UnreachablePeers {
			unreachable[peer.Instance] = peer
		}
		for _, period := range last.Unaccounted {
			if _, isRestored := instances[period.Peer]; !isRestored && !recovery.wasReported(period.Peer) {
				joined.Unaccounted = append(joined.Unaccounted, UnaccountedPeriod{last.Instance, period})
			}
		}
	}
	joined.Instances, joined.UnreachablePeers = listByKey(instances), listByKey(unreachable)
	joined.Calls, joined.EarlierCalls = joinCalls(recoveries)
	return joined
}

// instanceRecovery has the successive reports of one instance, of which there is at least one.
type instanceRecovery struct {
	reports []base.RecoveryReport
	// isEarlier says that the instance has been running since before the latest loss of another one.
	isEarlier bool
}

func listRecoveries(reports [][]base.RecoveryReport) (recoveries []instanceRecovery) {
	for _, successive := range reports {
		if len(successive) > 0 {
			isNew := slices.ContainsFunc(successive, func(report base.RecoveryReport) bool { return report.Reason != "" })
			recoveries = append(recoveries, instanceRecovery{successive, !isNew && successive[len(successive)-1].PrecedesSiblingLoss})
		}
	}
	if !slices.ContainsFunc(recoveries, func(recovery instanceRecovery) bool { return !recovery.isEarlier }) { // The command has not selected it.
		for index := range recoveries {
			recoveries[index].isEarlier = false
		}
	}
	return recoveries
}

func (r instanceRecovery) getLastReport() base.RecoveryReport { return r.reports[len(r.reports)-1] }

// wasReported reports whether the instance's calls with peer belong to an earlier loss, and have been in a report.
func (r instanceRecovery) wasReported(peer string) bool {
	return r.isEarlier && !slices.ContainsFunc(r.reports, func(report base.RecoveryReport) bool {
		return slices.Contains(report.NewlyListedPeers, peer)
	})
}

// describeInstance completes instance, which is zero unless this command has downloaded it.
func (r instanceRecovery) describeInstance(instance RestoredInstance) RestoredInstance {
	for _, report := range r.reports {
		instance.Instance, instance.Incarnation = report.Instance, report.Incarnation
		if instance.RestoredUntil.IsZero() {
			instance.RestoredUntil, instance.restoreTime = report.RestoredUntil, report.RestoreTime
		}
	}
	if instance.RestoredUntil.Before(instance.restoreTime) {
		instance.Warning = fmt.Sprintf("instance %s has only the commits until %s, since the archive lacked %s",
			instance.Instance, archive.FormatTime(instance.RestoredUntil), archive.FormatTime(instance.restoreTime))
	}
	return instance
}

func listByKey[Value any](values map[string]Value) []Value {
	list := []Value{}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		list = append(list, values[key])
	}
	return list
}

type callKey struct {
	finding Finding
	id      base.CallID
	callee  string
}

// joinCalls lists a call once for each finding and callee, with its latest state. A doubt counts only if the last report still has it, and
// is never earlier, since it still needs a resolution.
func joinCalls(recoveries []instanceRecovery) (calls, earlierCalls []ReportedCall) {
	latest, earlier := map[callKey]ReportedCall{}, map[callKey]ReportedCall{}
	addCalls := func(finding Finding, entries []base.RecoveryEntry, isEarlier func(base.RecoveryEntry) bool) {
		for _, entry := range entries {
			calls := latest
			if isEarlier(entry) {
				calls = earlier
			}
			calls[callKey{finding, entry.CallID, entry.Callee}] = ReportedCall{finding, entry}
		}
	}
	for _, recovery := range recoveries {
		wasReported := func(entry base.RecoveryEntry) bool {
			return recovery.wasReported(entry.Caller) && recovery.wasReported(entry.Callee)
		}
		for _, report := range recovery.reports {
			for finding, entries := range map[Finding][]base.RecoveryEntry{
				LostEffect: report.LostEffects, LostCall: report.LostCalls, ExtraEffect: report.ExtraEffects, AbandonedRun: report.AbandonedRuns,
			} {
				addCalls(finding, entries, wasReported)
			}
			for finding, entries := range map[Finding][]base.RecoveryEntry{
				LostEffect: report.EarlierLostEffects, LostCall: report.EarlierLostCalls, ExtraEffect: report.EarlierExtraEffects,
			} {
				addCalls(finding, entries, func(base.RecoveryEntry) bool { return true })
			}
		}
		addCalls(InDoubt, recovery.getLastReport().InDoubt, func(base.RecoveryEntry) bool { return false })
	}
	maps.DeleteFunc(earlier, func(key callKey, _ ReportedCall) bool { return latest[key].Finding != "" })
	return sortCalls(latest), sortCalls(earlier)
}

func sortCalls(calls map[callKey]ReportedCall) []ReportedCall {
	joined := slices.AppendSeq([]ReportedCall{}, maps.Values(calls))
	slices.SortFunc(joined, func(a, b ReportedCall) int {
		return cmp.Or(cmp.Compare(a.Finding, b.Finding), cmp.Compare(a.Caller, b.Caller), cmp.Compare(a.CallID.Counter, b.CallID.Counter),
			cmp.Compare(a.CallID.Epoch, b.CallID.Epoch), cmp.Compare(a.Callee, b.Callee))
	})
	return joined
}
