package inspector

import (
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/store"
)

// searchEntries is scanEntries for the calls that have the terms of q.filter, which it finds in the search index.
func (q *query) searchEntries(scan store.Scan, visit func(*entry) bool) (cursor base.RecordID, _ error) {
	terms := q.filter.GetTerms()
	for {
		shouldContinue := true
		err := q.runInSnapshot(func() (err error) {
			cursor, err = q.reader.SearchBatch(scan, &terms, func(stored store.Record) bool {
				shouldContinue = visit(q.newEntry(stored))
				return shouldContinue
			})
			return err
		})
		switch {
		case err != nil || cursor == 0 || !shouldContinue || time.Now().After(q.deadline):
			return cursor, err
		case scan.Descending:
			scan.Before = cursor
		default:
			scan.After = cursor
		}
	}
}
