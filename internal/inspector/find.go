package inspector

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/envelope"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
)

const maxChildren = 100

// FindRecord implements adminapi.Inspector.
func (i *Inspector) FindRecord(ctx context.Context, lookup adminapi.Lookup) (_ adminapi.Record, err error) {
	if err := i.checkConfirmed(); err != nil {
		return adminapi.Record{}, err
	}
	q := i.newQuery(ctx)
	if lookup.Run && lookup.RunID == 0 {
		if lookup.RunID, err = q.findResidentRun(lookup.CallID); err != nil {
			return adminapi.Record{}, err
		}
	}
	readEntry := q.readCall
	if lookup.Run {
		readEntry = q.readRun
	}
	var found *entry
	var children []*entry
	err = q.runInSnapshot(func() (err error) {
		found, err = readEntry(lookup)
		return err
	})
	if err == nil && lookup.Run {
		children, found.ChildrenTruncated, err = q.listChildren(lookup.RunID)
	}
	if err != nil {
		return adminapi.Record{}, err
	}
	entries := slices.Concat(children, []*entry{found})
	compensations := make([][]*entry, len(entries))
	for index, undone := range entries {
		if compensations[index], err = q.listAllCompensations(undone); err != nil {
			return adminapi.Record{}, err
		}
	}
	explainer := i.newExplainer(ctx)
	records := explainer.explainEntries(entries...)
	for index := range records {
		records[index].Compensations = append(records[index].Compensations, explainer.explainEntries(compensations[index]...)...)
	}
	record := records[len(children)]
	record.Children = append(record.Children, records[:len(children)]...)
	return record, nil
}

// listAllCompensations adds to listCompensations the unsettled calls of later commits, such as those of a timer or a result hook.
// It reads them last, since the commit that settles a compensation can make the next one.
func (q *query) listAllCompensations(undone *entry) ([]*entry, error) {
	compensations, err := q.listCompensations(undone)
	if err != nil || !undone.State.IsFinal() {
		return compensations, err
	}
	err = q.runInSnapshot(func() error {
		calls, err := q.reader.ListCompensations(undone.CallID, maxChildren)
		for index := range calls {
			if call := &calls[index]; !slices.ContainsFunc(compensations, func(listed *entry) bool { return listed.CallID == call.ID }) {
				compensations = append(compensations, q.newEntry(store.Record{ID: call.ID.Counter, Call: call}))
			}
		}
		return err
	})
	return compensations, err
}

// findResidentRun returns the id of the run of a call, or 0. Runs have no index by call id, which
// would cost every commit a page; the resident ones are few enough to scan completely.
func (q *query) findResidentRun(id base.CallID) (runID base.RecordID, err error) {
	for scan := (store.Scan{Scope: store.ScopeResident, Before: maxRecordID, Descending: true}); scan.Before != 0 && runID == 0; {
		scan.Before, err = q.scanEntries(scan, func(candidate *entry) bool {
			if run := candidate.stored.Run; run != nil && run.CallID == id && !run.Rejected {
				runID = run.ID
			}
			return runID == 0
		})
		q.deadline = time.Now().Add(q.scanTimeout)
	}
	return runID, err
}

func (q *query) readCall(lookup adminapi.Lookup) (*entry, error) {
	findCall := q.reader.FindCall
	if lookup.Compensation {
		findCall = q.reader.FindCompensation
	}
	call, err := findCall(lookup.CallID)
	if err != nil {
		return nil, err
	}
	found := q.newEntry(store.Record{ID: call.ID.Counter, Call: &call})
	if lookup.WithPayloads {
		q.attachPayloads(found, call.GetOptions().Metadata, call.Request, call.Response)
	}
	found.Resubmitted = protocol.IsResubmittedCall(&call)
	return found, q.readParent(found)
}

// readParent sets Record.Parent if child is a child call.
func (q *query) readParent(child *entry) error {
	if child.stored.Call == nil || child.IsRoot {
		return nil
	}
	parent, _, err := q.reader.ReadRun(child.stored.Call.GetOptions().Parent)
	child.Parent = parent.CallID
	return err
}

func (q *query) readRun(lookup adminapi.Lookup) (*entry, error) {
	run, isStored, err := q.reader.ReadRun(lookup.RunID)
	if err != nil {
		return nil, err
	}
	if !isStored || run.CallID != lookup.CallID {
		return nil, base.Errorf(base.CodeUnknownCall, "this instance has no run of call %s", lookup.CallID)
	}
	found := q.newEntry(store.Record{ID: run.ID, Run: &run})
	if lookup.WithPayloads {
		q.attachPayloads(found, run.Metadata, run.Request, run.Response)
	}
	found.isDetailed = true
	return found, q.readSteps(found)
}

func (q *query) attachPayloads(found *entry, metadata map[string]string, request, response record.Payload) {
	request.Load(q, found.stored.ID, record.RequestSlot)
	response.Load(q, found.stored.ID, record.ResponseSlot)
	found.Metadata = metadata
	found.Request, found.Response = adminapi.NewPayload(envelope.Open(request.Data).Body), adminapi.NewPayload(envelope.Open(response.Data).Body)
}

// LoadPayload implements protocol.PayloadLoader.
func (q *query) LoadPayload(id base.RecordID, slot record.PayloadSlot) ([]byte, bool) {
	data, err := q.reader.ReadPayload(id, slot)
	q.recordError(err)
	return data, err == nil
}

// listChildren reads the child index, which has entries only while the run is open. The children of a
// finished run are among the records between its own and the commit that closed it, unless a re-drive has moved them.
func (q *query) listChildren(runID base.RecordID) (children []*entry, isTruncated bool, err error) {
	var isFinished bool
	var childCount int
	var closingCommit, cursor base.RecordID
	err = q.runInSnapshot(func() (err error) {
		run, _, runErr := q.reader.ReadRun(runID)
		isFinished, childCount, children = run.State.IsFinal(), run.ChildCount, q.readIndexedChildren(runID)
		closingCommit, err = q.reader.ReadClosingCommit(runID)
		if err = cmp.Or(runErr, err); err == nil && isFinished && !run.Abandoned {
			children, isTruncated, err = q.readMovedChildren(&run)
		}
		if err == nil && isFinished && run.Attempt > 0 && len(children) == 0 && !isTruncated {
			isTruncated, err = q.reader.HasCollected(closingCommit) // A run of an earlier format has no ChildCount.
		}
		return err
	})
	if err == nil && isFinished {
		cursor, err = q.scanEntries(store.Scan{After: runID, Before: cmp.Or(closingCommit, maxRecordID)}, func(candidate *entry) bool {
			if call := candidate.stored.Call; call != nil && call.GetOptions().Parent == runID {
				children = append(children, candidate)
			}
			return len(children) <= maxChildren
		})
	}
	if isFinished {
		slices.SortFunc(children, func(a, b *entry) int { return cmp.Compare(a.stored.ID, b.stored.ID) })
		children = slices.CompactFunc(children, func(a, b *entry) bool { return a.stored.ID == b.stored.ID })
	}
	isTruncated = isTruncated || cursor != 0 || len(children) > maxChildren || len(children) < childCount
	return children[:min(len(children), maxChildren)], isTruncated, err
}

// readMovedChildren returns the children of a finished run that a re-drive has taken over from it, and those that it has taken over
// itself. A child names only its latest parent, but the steps of a failed run outlast the takeover.
func (q *query) readMovedChildren(run *record.RunRecord) (children []*entry, isTruncated bool, err error) {
	var predecessor base.RecordID
	if run.Redrive != nil && !run.Redrive.ExternalKey.IsZero() {
		if predecessor, err = q.reader.ReadLastSupersededRun(run.FormatFailedRunKey(q.getPeerName(run.Channel)), run.ID); err != nil {
			return nil, false, err
		}
	}
	for _, owner := range []base.RecordID{run.ID, predecessor} {
		ids, err := q.reader.ReadStepChildren(owner, maxChildren+1)
		if err != nil {
			return nil, false, err
		}
		isTruncated = isTruncated || len(ids) > maxChildren
		for _, id := range ids {
			call, isStored, err := q.reader.ReadCall(id.Counter)
			if err != nil {
				return nil, false, err
			}
			if isStored && (owner == run.ID || call.GetOptions().Parent >= run.ID) {
				children = append(children, q.newEntry(store.Record{ID: id.Counter, Call: &call}))
			}
			isTruncated = isTruncated || !isStored && owner == run.ID
		}
	}
	return children, isTruncated, nil
}

// readIndexedChildren puts the open children first if not all fit, since they explain the wait.
func (q *query) readIndexedChildren(runID base.RecordID) (children []*entry) {
	const maxIndexEntries = 8 * store.ScanBatchSize
	indexEntries, err := q.reader.ReadEntries(record.ChildIndex, record.Entry{Key: int64(runID)}, int64(runID), maxIndexEntries)
	q.recordError(err)
	var finished []*entry
	for _, indexEntry := range indexEntries {
		call, _, err := q.reader.ReadCall(indexEntry.Call)
		q.recordError(err)
		if child := q.newEntry(store.Record{ID: indexEntry.Call, Call: &call}); len(indexEntries) > maxChildren && call.State.IsFinal() {
			finished = append(finished, child)
		} else {
			children = append(children, child)
		}
	}
	return append(children, finished...)
}
