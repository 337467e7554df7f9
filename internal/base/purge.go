package base

import (
	"maps"
	"slices"
)

// CallReference leads from a call to its run, also after the record of that has expired.
type CallReference struct {
	CallID CallID `json:"call_id"`
	// Service is that of the call's method. It is empty for a further run of a call, which selects only the children of that run.
	Service string `json:"service,omitzero"`
	// RunID is a record of the database that has CalleeIncarnation. Both are 0 for a call without a run.
	CalleeIncarnation Incarnation `json:"callee_incarnation,omitzero"`
	RunID             RecordID    `json:"run_id,omitzero"`
}

// PurgeRequest selects records of one instance.
type PurgeRequest struct {
	// Labels selects the calls that have all of them.
	Labels map[string]string `json:"labels,omitzero"`
	// CallIDs selects those calls.
	CallIDs []CallID `json:"call_ids,omitzero"`
	// SubmittedCallIDs selects those of PurgeReport.SubmittedCalls whose submitter and its re-drives have finished.
	SubmittedCallIDs []CallID `json:"submitted_call_ids,omitzero"`
	// Calls are from a PurgeReport. Each selects its run, and the calls that belong to it.
	Calls  []CallReference `json:"calls,omitzero"`
	DryRun bool            `json:"dry_run,omitzero"`
	// Cursor, unless nil, limits the request to a bounded part of the records. It starts at 0, is advanced, and is 0 again at the end.
	Cursor *RecordID `json:"cursor,omitzero"`
}

// Validate refuses a request that selects nothing.
func (r *PurgeRequest) Validate() error {
	if len(r.Labels)+len(r.CallIDs)+len(r.SubmittedCallIDs)+len(r.Calls) == 0 {
		return Errorf(CodeInvalidArgument, "a purge needs a label or a call")
	}
	for _, name := range slices.Sorted(maps.Keys(r.Labels)) {
		if err := ValidateLabel(name, r.Labels[name]); err != nil {
			return err
		}
	}
	return nil
}

// SubmittedCall is a finished call that the long handler of the call Submitter has made. Each further attempt of that reads its result.
type SubmittedCall struct {
	CallID    CallID `json:"call_id"`
	Submitter CallID `json:"submitter"`
}

// PurgeReport lists the selected records of one instance, also those that an earlier request has purged.
type PurgeReport struct {
	// Calls are purged. Their runs and children can be at other instances.
	Calls []CallReference `json:"calls,omitzero"`
	// Runs are the calls whose run is purged.
	Runs []CallID `json:"runs,omitzero"`
	// RedrivableCalls are those of Calls that could be re-driven before this request.
	RedrivableCalls []CallID `json:"redrivable_calls,omitzero"`
	// OpenCalls are not purged, because the call, its re-drive, its parent or one of its hooks has not finished.
	OpenCalls []CallID `json:"open_calls,omitzero"`
	// SubmittedCalls are those of OpenCalls that wait only for their submitter, whose state another instance may have.
	SubmittedCalls []SubmittedCall `json:"submitted_calls,omitzero"`
	// BusyCalls have finished, but are not purged yet, usually because the callee awaits the acknowledgement of the result.
	BusyCalls []CallID `json:"busy_calls,omitzero"`
}

// Append adds the lists of other.
func (r *PurgeReport) Append(other *PurgeReport) {
	r.Calls, r.Runs = append(r.Calls, other.Calls...), append(r.Runs, other.Runs...)
	r.RedrivableCalls = append(r.RedrivableCalls, other.RedrivableCalls...)
	r.SubmittedCalls = append(r.SubmittedCalls, other.SubmittedCalls...)
	r.OpenCalls, r.BusyCalls = append(r.OpenCalls, other.OpenCalls...), append(r.BusyCalls, other.BusyCalls...)
}
