package callkernel

import (
	"context"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// PurgeRequest is the argument of [Kernel.Purge]. It selects the union of its first four fields:
//
//	Labels           map[string]string // the calls that have all of these labels
//	CallIDs          []CallID          // these calls
//	SubmittedCallIDs []CallID          // those of PurgeReport.SubmittedCalls whose Submitter and its re-drives have finished
//	Calls            []CallReference   // from a PurgeReport: the runs, children, compensations and re-drives of those calls
//	DryRun           bool              // change nothing
//	Cursor           *uint64           // if not nil, only a bounded part is read; start at 0, and repeat until it is 0 again
type PurgeRequest = base.PurgeRequest

// PurgeReport lists what a PurgeRequest has selected, including what an earlier one has purged. Its fields are:
//
//	Calls           []CallReference // purged; pass them on
//	Runs            []CallID        // the calls whose run is purged
//	RedrivableCalls []CallID        // those of Calls that could be re-driven before
//	OpenCalls       []CallID        // not purged: the call, its re-drive, its parent or a hook has not finished
//	SubmittedCalls  []SubmittedCall // those of OpenCalls that wait only for the long handler which has submitted them
//	BusyCalls       []CallID        // finished but not purged yet; repeat the request in a moment
type PurgeReport = base.PurgeReport

// SubmittedCall has the fields CallID and Submitter. Each attempt of the submitter's handler reads the result of the call, so that is
// purged only together with the submitter, or through PurgeRequest.SubmittedCallIDs.
type SubmittedCall = base.SubmittedCall

// CallReference leads from a purged call to its run. It has the fields CallID and Service, and can be sent as JSON.
type CallReference = base.CallReference

// Purge removes the payloads, metadata, labels, keys, error messages, steps and signals of finished calls and runs at this instance.
// Their ids, states and error codes stay, and so does the protection against duplicates. It reads every record, and can be repeated.
//
// It handles one level. Pass PurgeReport.Calls to each instance of this service and of CallReference.Service, and so on until no
// report has any. "callkernel purge" does that.
//
// A repeated idempotency key still finds its call, but returns [ErrCommitUnknown] for a request of another struct type, since too
// little is left to prove a conflict. [Method.Wait] returns [ErrExpired] for a purged call that is done. A caller that is restored
// to a time when the call was open has it in doubt.
func (k *Kernel) Purge(ctx context.Context, request PurgeRequest) (PurgeReport, error) {
	return k.engine.Purge(ctx, &request)
}
