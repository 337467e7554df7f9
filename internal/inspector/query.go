package inspector

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/store"
)

const (
	maxRecordID = math.MaxInt64
	// denseOpenCount is the number of open calls per batch from which reading every row is cheaper
	// than another pass over the timer and ordering indexes, which are not sorted by id.
	denseOpenCount = store.ScanBatchSize / 32
)

// query is the state of one request, which can span several snapshots.
type query struct {
	*Inspector

	ctx                 context.Context
	startedAt, deadline time.Time
	// filter is nil unless the request lists records.
	filter *adminapi.Filter
	// reader is the current snapshot, and err the first error of a read on it.
	reader store.Reader
	err    error

	// These are loaded on first use.
	peerNames map[record.ChannelID]string
	directory *directory.Snapshot
}

// outcomeCommitTimeout bounds how long a blocked writer delays a query.
const outcomeCommitTimeout = 100 * time.Millisecond

func (i *Inspector) newQuery(ctx context.Context) *query {
	if i.options.GetRunActivities != nil { // Any request to the writer commits the outcomes that a Wait has returned.
		ctx, cancel := context.WithTimeout(ctx, outcomeCommitTimeout)
		defer cancel()
		_, _ = i.options.GetRunActivities(ctx) // After an error, those calls are labelled unconfirmed.
	}
	now := time.Now()
	return &query{Inspector: i, ctx: ctx, startedAt: now, deadline: now.Add(i.scanTimeout), peerNames: map[record.ChannelID]string{}}
}

func (q *query) runInSnapshot(read func() error) error {
	return q.readSnapshot(q.ctx, func(reader store.Reader) error {
		q.reader = reader
		q.recordError(read())
		return q.err
	})
}

func (q *query) recordError(err error) { q.err = cmp.Or(q.err, err) }

// scanEntries visits the calls and runs of scan, one snapshot per batch, until visit returns false or
// the deadline passes. It returns the id from which to continue, or 0 at the end.
func (q *query) scanEntries(scan store.Scan, visit func(*entry) bool) (cursor base.RecordID, _ error) {
	isOpenScope := scan.Scope == store.ScopeOpen
	if isOpenScope {
		scan.Scope = store.ScopeAll
	}
	for {
		rowCount, openCount, shouldContinue := 0, 0, true
		err := q.runInSnapshot(func() error {
			return q.reader.ScanBatch(scan, func(row store.Record) bool {
				rowCount, cursor = rowCount+1, row.ID
				if row.Call != nil && !row.Call.State.IsFinal() {
					openCount++
				}
				shouldContinue = row.Call == nil && row.Run == nil || visit(q.newEntry(row))
				return shouldContinue
			})
		})
		switch {
		case err != nil || shouldContinue && rowCount < store.ScanBatchSize:
			return 0, err
		case !shouldContinue || time.Now().After(q.deadline):
			return cursor, nil
		case scan.Descending:
			scan.Before = cursor
		default:
			scan.After = cursor
		}
		if isOpenScope {
			scan.Scope = chooseOpenScope(scan.Scope, openCount)
		} else if err := q.skipMismatches(&scan); err != nil {
			return 0, err
		}
	}
}

// skipMismatches advances a scan of all records to the next that may match q.filter, or until the deadline.
func (q *query) skipMismatches(scan *store.Scan) (err error) {
	for canSkip := q.filter != nil && scan.Scope == store.ScopeAll; canSkip && err == nil && time.Now().Before(q.deadline); {
		err = q.runInSnapshot(func() (err error) {
			canSkip, err = q.reader.SkipMismatches(scan, q)
			return err
		})
	}
	return err
}

// MatchesState implements store.Matcher.
func (q *query) MatchesState(state base.State) bool { return q.filter.MatchesState(state) }

// MatchesRecord implements store.Matcher.
func (q *query) MatchesRecord(stored store.Record) bool {
	return q.filter.Matches(new(q.convertRecord(stored)), q.startedAt)
}

// chooseOpenScope skips finished records through the indexes, and samples the table after each skip.
func chooseOpenScope(previous store.Scope, openCount int) store.Scope {
	if previous == store.ScopeAll && openCount < denseOpenCount {
		return store.ScopeOpen
	}
	return store.ScopeAll
}

// ListRecords implements adminapi.Inspector.
func (i *Inspector) ListRecords(ctx context.Context, filter adminapi.Filter) (adminapi.Page, error) {
	if err := i.checkConfirmed(); err != nil {
		return adminapi.Page{}, err
	}
	if err := filter.Validate(); err != nil {
		return adminapi.Page{}, err
	}
	q, limit := i.newQuery(ctx), cmp.Or(filter.Limit, adminapi.MaxPageSize)
	q.filter = &filter
	var matches []*entry
	scanEntries := q.scanEntries
	if !new(filter.GetTerms()).IsEmpty() {
		scanEntries = q.searchEntries
	}
	cursor, err := scanEntries(planScan(&filter), func(candidate *entry) bool {
		if filter.Matches(&candidate.Record, q.startedAt) {
			q.recordError(q.readParent(candidate))
			matches = append(matches, candidate)
		}
		return len(matches) < limit
	})
	if err != nil {
		return adminapi.Page{}, err
	}
	return adminapi.Page{Records: i.newExplainer(ctx).explainEntries(matches...), NextCursor: cursor}, nil
}

func planScan(filter *adminapi.Filter) store.Scan {
	scan := store.Scan{After: min(filter.Cursor, maxRecordID), Before: maxRecordID, Descending: filter.NewestFirst}
	if filter.NewestFirst {
		scan.After, scan.Before = 0, cmp.Or(scan.After, maxRecordID)
	}
	isOpenOnly := len(filter.States) > 0 && !slices.ContainsFunc(filter.States, base.State.IsFinal)
	canBeUnbound := slices.Contains(filter.States, base.StatePending) && !slices.Equal(filter.Kinds, []adminapi.Kind{adminapi.KindRun})
	if filter.FailingHook || filter.Problem != "" || isOpenOnly && !canBeUnbound {
		scan.Scope = store.ScopeResident
	} else if isOpenOnly {
		scan.Scope = store.ScopeOpen
	}
	return scan
}
