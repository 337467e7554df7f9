package store

import (
	"math"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// PurgeTarget is a closed record that a PurgeSelection has found.
type PurgeTarget struct {
	ID        base.RecordID
	Reference base.CallReference
	// IsFurtherRun marks a run that its call does not refer to, such as an abandoned one.
	IsRun, IsFurtherRun bool
	// NeedsChange is false if an earlier purge has left nothing to remove.
	NeedsChange, IsRedrivable bool

	mayHaveSignalKeys bool
	signalKeys        []signalKey
}

// signalKey locates the idempotency key of a signal. logID is 0 in callkernel_keys, where a key of the log can move.
type signalKey struct {
	logID int64
	name  []byte
}

// PurgeSelection reads every record, since no index leads from a call to its run or to the children of a finished run.
type PurgeSelection struct {
	Targets   []PurgeTarget
	OpenCalls []base.CallID
	// SubmittedCalls is that of base.PurgeReport.
	SubmittedCalls []base.SubmittedCall

	request     *base.PurgeRequest
	incarnation base.Incarnation
	labelHashes map[string]uint64
	selectedIDs map[base.CallID]bool
	// hasFinishedSubmitter has request.SubmittedCallIDs.
	hasFinishedSubmitter map[base.CallID]bool
	// purgedCalls are the calls of request.Calls, and closedRuns their runs at this instance.
	purgedCalls map[base.CallID]bool
	closedRuns  map[base.RecordID]bool
}

// BeginPurgeSelection resolves request.Calls. With isFirst, it selects the runs of which only the steps are left.
func (r Reader) BeginPurgeSelection(request *base.PurgeRequest, isFirst bool) (*PurgeSelection, error) {
	meta, _, err := r.ReadMeta()
	s := &PurgeSelection{
		request: request, incarnation: meta.Incarnation, labelHashes: map[string]uint64{}, selectedIDs: map[base.CallID]bool{},
		purgedCalls: map[base.CallID]bool{}, closedRuns: map[base.RecordID]bool{}, hasFinishedSubmitter: map[base.CallID]bool{},
	}
	for name, value := range request.Labels {
		s.labelHashes[name] = record.HashLabel(name, value)
	}
	for _, id := range request.CallIDs {
		s.selectedIDs[id] = true
	}
	for _, id := range request.SubmittedCallIDs {
		s.selectedIDs[id], s.hasFinishedSubmitter[id] = true, true
	}
	for index := 0; index < len(request.Calls) && err == nil; index++ {
		reference := request.Calls[index]
		if reference.Service != "" && !reference.CallID.IsZero() {
			s.purgedCalls[reference.CallID] = true
		}
		isOwn := reference.CalleeIncarnation == meta.Incarnation
		if reference.RunID != 0 && (isOwn || slices.Contains(meta.Predecessors, reference.CalleeIncarnation)) {
			err = s.resolveRun(r, reference, isOwn, isFirst)
		}
	}
	return s, err
}

// resolveRun trusts the run id of an earlier incarnation only if a row confirms it, since a restored database reuses ids.
func (s *PurgeSelection) resolveRun(r Reader, reference base.CallReference, isOwn, isFirst bool) error {
	id := reference.RunID
	run, hasRow, err := r.ReadRun(id)
	if hasRow || err != nil {
		s.closedRuns[id] = s.closedRuns[id] || run.CallID == reference.CallID && run.IsClosed()
		return err
	}
	failed, hasSteps, err := readBody(r, codeFailedRun, `SELECT body FROM callkernel_failed_runs WHERE id = ?`, int64(id))
	if hasSteps && failed.CallID == reference.CallID || !hasSteps && isOwn {
		if s.closedRuns[id] = true; hasSteps && isFirst {
			s.Targets = append(s.Targets, PurgeTarget{ID: id, Reference: reference, IsRun: true, NeedsChange: true})
		}
	}
	return err
}

// SelectBatch reads the next records and summaries above the id after. It returns the next after, or 0 at the end.
func (s *PurgeSelection) SelectBatch(r Reader, after base.RecordID) (cursor base.RecordID, err error) {
	var matches []Record
	count, last := 0, base.RecordID(math.MaxInt64)
	visit := func(stored Record) bool {
		if count++; count == ScanBatchSize {
			cursor, last = stored.ID, stored.ID
		}
		if stored.Call != nil && s.matchesCall(stored.Call) || stored.Run != nil && s.purgedCalls[stored.Run.CallID] {
			matches = append(matches, stored)
		}
		return true
	}
	if err := r.ScanBatch(Scan{After: after, Before: last}, visit); err != nil {
		return 0, err
	}
	count = 0
	err = r.querier.Query(`SELECT id, body FROM callkernel_summaries WHERE id > ? AND id <= ? ORDER BY id LIMIT ? + 0`, func(row database.Row) error {
		call := new(record.CallRecord)
		err := decodeBody(row.Bytes(1), call, codeSummary)
		call.ID.Counter = base.RecordID(row.Int(0))
		visit(Record{ID: call.ID.Counter, Call: call})
		return err
	}, int64(after), int64(last), int64(ScanBatchSize))
	for _, stored := range matches {
		switch {
		case err != nil || stored.ID > last:
		case stored.Call != nil:
			err = s.addCall(r, stored.Call)
		case stored.Run.IsClosed():
			run := stored.Run
			s.Targets = append(s.Targets, PurgeTarget{
				ID: run.ID, Reference: base.CallReference{CallID: run.CallID, CalleeIncarnation: s.incarnation, RunID: run.ID},
				IsRun: true, IsFurtherRun: !s.closedRuns[run.ID] && !run.Rejected, NeedsChange: !run.IsPurged,
			})
		default:
			s.OpenCalls = append(s.OpenCalls, stored.Run.CallID)
		}
	}
	return cursor, err
}

func (s *PurgeSelection) matchesCall(call *record.CallRecord) bool {
	options := call.Options
	if s.selectedIDs[call.ID] || options == nil {
		return s.selectedIDs[call.ID]
	}
	if s.closedRuns[options.Parent] || s.purgedCalls[options.Compensates] || s.purgedCalls[options.Submitter] || s.purgedCalls[options.Redrives] {
		return true
	}
	for name, value := range s.request.Labels {
		if options.Labels[name] != value && !slices.Contains(options.LabelHashes, s.labelHashes[name]) {
			return false
		}
	}
	return len(s.request.Labels) > 0
}

// addCall counts a call with an open re-drive as open, since that may yet need the steps of its run. So it does a call
// whose submitter is not known to have finished, since each attempt of that reads the result.
func (s *PurgeSelection) addCall(r Reader, call *record.CallRecord) (err error) {
	latest, isStored := *call, true
	for latest.IsClosed() && !latest.RedrivenAs.IsZero() && isStored && err == nil {
		latest, isStored, err = r.ReadCall(latest.RedrivenAs.Counter)
	}
	if err != nil || isStored && !latest.IsClosed() {
		s.OpenCalls = append(s.OpenCalls, call.ID)
		return err
	}
	submitter := call.GetOptions().Submitter
	if !submitter.IsZero() && !call.IsPurged && !s.purgedCalls[submitter] && !s.hasFinishedSubmitter[call.ID] {
		s.OpenCalls = append(s.OpenCalls, call.ID)
		s.SubmittedCalls = append(s.SubmittedCalls, base.SubmittedCall{CallID: call.ID, Submitter: submitter})
		return nil
	}
	channel, _, err := readBody(r, codeChannel, `SELECT body FROM callkernel_channels WHERE id = ?`, int64(call.Channel))
	s.Targets = append(s.Targets, PurgeTarget{
		ID: call.ID.Counter, NeedsChange: !call.IsPurged, IsRedrivable: call.AwaitsRedrive(),
		Reference:         base.CallReference{CallID: call.ID, Service: call.Method.Service, CalleeIncarnation: channel.Incarnation, RunID: call.RunID},
		mayHaveSignalKeys: !call.IsPurged && (call.SignalCount > 0 || call.IsSummary),
	})
	return err
}

// FindSignalKeys completes Targets. A closed call gets no further signals.
func (s *PurgeSelection) FindSignalKeys(r Reader) error {
	owners := map[int64]*PurgeTarget{}
	for index := range s.Targets {
		if target := &s.Targets[index]; target.mayHaveSignalKeys {
			owners[int64(target.ID)] = target
		}
	}
	if len(owners) == 0 {
		return nil
	}
	const isSignalKey = ` WHERE call = 0 AND epoch != 0`
	return r.querier.Query(`SELECT epoch, id, key FROM callkernel_key_log`+isSignalKey+`
		UNION ALL SELECT epoch, 0, key FROM callkernel_keys`+isSignalKey, func(row database.Row) error {
		if owner := owners[row.Int(0)]; owner != nil {
			owner.signalKeys = append(owner.signalKeys, signalKey{logID: row.Int(1), name: row.Bytes(2)})
		}
		return nil
	})
}
