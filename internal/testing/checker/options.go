package checker

import (
	"github.com/gulmarfreight/callkernel/internal/base"
)

// Options describes the run that produced a history. The zero value is the strictest: a drained
// run on one machine that lost no disk.
type Options struct {
	// Hosts is nil unless the history is that of one host of several.
	Hosts *Hosts
	// IsReplicated, if set, selects the instances whose Losses excuse nothing, because another replica has their data.
	IsReplicated func(instance string) bool
	// Pending, if set, separates work that was pending when the run stopped from violations. It is needed with
	// Hosts if calls are unfinished.
	Pending *PendingWork
	// InProgress says that the run has not drained, so hooks and timers may still be pending.
	InProgress bool
	// PartialRunStates says that some runs have no KindRunEnded event. Like Losses, it cannot be combined with
	// Hosts.
	PartialRunStates bool
	// HasUndecodableRequests says that some release had other request types, so a call may fail with CodeInvalidPayload.
	HasUndecodableRequests bool
	// SteppedClocks lists the instances whose wall clock was stepped.
	SteppedClocks []string
	Losses        []Loss
	// VisitCall, if set, receives each committed or refused call, in no particular order.
	VisitCall func(Call)
}

// Hosts says how a run is divided among hosts. Outcomes of calls between hosts are compared when summaries are merged.
type Hosts struct {
	// Index is that of this host.
	Index int
	// Planned maps every instance to the host on which it starts.
	Planned map[string]int
	// Local is the set of instances whose rows are in this history.
	Local map[string]bool
	// PartlyObserved is the set of instances whose observations can be on another host, or lost with one. A caller
	// records the results without an effect that it receives from them, so those are compared on its host.
	PartlyObserved map[string]bool
}

// hasMovedInstances reports whether Local differs from the plan.
func (h *Hosts) hasMovedInstances() bool {
	for instance, hostIndex := range h.Planned {
		if h.Local[instance] != (hostIndex == h.Index) {
			return true
		}
	}
	return false
}

// Loss says that an instance's database was replaced by an old copy or an empty one.
type Loss struct {
	Instance string `json:"instance"`
	// From is when the copy was started, or 0 for an empty database.
	From base.WallTime `json:"from"`
	// FencedAt is when the instance last ran on the wrong database, or 0 if that is To. A call that is made
	// later can be in doubt, but no other rule is relaxed for it.
	FencedAt base.WallTime `json:"fenced_at"`
	// To is when the instance and its peers had been recovered.
	To base.WallTime `json:"to"`
	// ReportedCalls are the lost calls that the recovery has reported. The first event of a child can be its attempt after To.
	ReportedCalls []base.CallID `json:"reported_calls,omitzero"`
	// Undetected says that the instance became active on the old copy because it reached no peer
	// that had seen the lost commits. This is the documented limit of G8, so violations of calls
	// that the loss affects count as Counts.WithinLimit.
	Undetected bool `json:"undetected"`
	// Confirmed says that every peer had to confirm the old copy. The limit then covers no call with
	// two surviving effects.
	Confirmed bool `json:"confirmed"`
	// PeersWithoutEvidence lost their own disk before they confirmed the copy, in a way that it cannot
	// notice. A call between the two can then run again and repeat its children.
	PeersWithoutEvidence []string `json:"peers_without_evidence,omitzero"`
}
