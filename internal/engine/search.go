package engine

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// Redrive adds the re-drive of a failed call to the transaction, unless it has one. It returns the id of either.
func (tx *Tx) Redrive(id base.CallID, force bool) (base.CallID, error) {
	if err := tx.reserveMessage(0); err != nil {
		return base.CallID{}, err
	}
	job, _ := tx.context.Context.Value(jobContextKey{}).(*jobContext)
	isInResultHook := job != nil && job.kind == protocol.ResultHook && job.callID == id
	newID, payloadBytes, err := tx.engine.machine.DraftRedrive(tx.draft, protocol.RedriveRequest{ID: id, Force: force, IsInResultHook: isInResultHook})
	tx.callBytes += payloadBytes
	tx.engine.batchBytes += payloadBytes
	return newID, err
}

// CallSearch selects the calls that have Terms and that Matches accepts.
type CallSearch struct {
	Terms record.SearchTerms
	// IncludesState is asked before the rest of a call is decoded.
	IncludesState func(base.State) bool
	Matches       func(*record.CallRecord) bool
}

// MatchesState implements store.Matcher.
func (s *CallSearch) MatchesState(state base.State) bool { return s.IncludesState(state) }

// MatchesRecord implements store.Matcher.
func (s *CallSearch) MatchesRecord(stored store.Record) bool {
	return stored.Call != nil && s.IncludesState(stored.Call.State) && s.Matches(stored.Call)
}

// ReadLastCommit returns the latest commit in the snapshot of a View.
func (tx *Tx) ReadLastCommit() (base.RecordID, error) {
	return store.NewReader(tx.sql).ReadLastCommit()
}

// FindRedrivableRun is that of store.Reader, in the snapshot of a View.
func (tx *Tx) FindRedrivableRun() (base.CallID, error) {
	return store.NewReader(tx.sql).FindRedrivableRun()
}

// HasKeyWithoutCall is that of store.Reader, in the snapshot of a View.
func (tx *Tx) HasKeyWithoutCall() (bool, error) {
	return store.NewReader(tx.sql).HasKeyWithoutCall()
}

// SearchCalls reads the next batch between the ids after and before, in the snapshot of a View. cursor is the next after, or 0 at the end.
func (tx *Tx) SearchCalls(search *CallSearch, after, before base.RecordID) (calls []Call, cursor base.RecordID, err error) {
	reader, scan := store.NewReader(tx.sql), store.Scan{After: after, Before: before}
	visit := func(stored store.Record) bool {
		if search.MatchesRecord(stored) {
			calls = append(calls, Call{CallRecord: *stored.Call})
		}
		return true
	}
	if search.Terms.IsEmpty() {
		cursor, err = scanMatches(reader, scan, search, visit)
	} else {
		cursor, err = reader.SearchBatch(scan, &search.Terms, visit)
	}
	for index := 0; index < len(calls) && err == nil; index++ {
		err = calls[index].completeFromSnapshot(reader)
	}
	return calls, cursor, err
}

func scanMatches(reader store.Reader, scan store.Scan, matcher store.Matcher, visit func(store.Record) bool) (cursor base.RecordID, _ error) {
	if canSkipMore, err := reader.SkipMismatches(&scan, matcher); canSkipMore || err != nil {
		return scan.After, err
	}
	err := reader.ScanBatch(scan, func(stored store.Record) bool {
		cursor = stored.ID
		return visit(stored)
	})
	return cursor, err
}
