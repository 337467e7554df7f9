package adminapi

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// ListRequest selects one page of the records of a fleet.
type ListRequest struct {
	Filter Filter `json:"filter"`
	Limit  int    `json:"limit"`
	// Cursors is Listing.Cursors of the previous page.
	Cursors map[string]base.RecordID `json:"cursors,omitzero"`
	// MaxScan, if not 0, ends the scan of an instance early, so that a page can be short although more records match.
	MaxScan time.Duration `json:"max_scan_ns,omitzero"`
}

// Listing is the merged result of a filter on a fleet.
type Listing struct {
	Records []Record `json:"records"`
	// Truncated says that more records match, or may match after ListRequest.MaxScan.
	Truncated bool      `json:"truncated"`
	Failures  []Failure `json:"failures"`
	// Cursors has the position in each instance at which the next page starts.
	Cursors map[string]base.RecordID `json:"cursors,omitzero"`
}

// ListRecords returns the first limit records of the fleet that match filter, by creation time.
func (f Fleet) ListRecords(ctx context.Context, filter Filter, limit int) Listing {
	listing := f.ListPage(ctx, ListRequest{Filter: filter, Limit: limit})
	listing.Cursors = nil
	return listing
}

// ListPage is ListRecords with paging. Successive pages have each record once.
func (f Fleet) ListPage(ctx context.Context, request ListRequest) Listing {
	replies := Broadcast(f, func(target Target) (Page, error) { return target.scanRecords(ctx, request) })
	listing := Listing{Records: mergePages(replies, request.Filter.NewestFirst), Failures: ListFailures(replies), Cursors: map[string]base.RecordID{}}
	listing.Truncated, listing.Records = len(listing.Records) > request.Limit, listing.Records[:min(request.Limit, len(listing.Records))]
	maps.Copy(listing.Cursors, request.Cursors)
	listedCounts := map[string]int{}
	for _, record := range listing.Records {
		listing.Cursors[record.Instance] = record.getID()
		listedCounts[record.Instance]++
	}
	for _, reply := range replies {
		if page := reply.Result; page.NextCursor != 0 && listedCounts[reply.Instance] == len(page.Records) {
			listing.Cursors[reply.Instance], listing.Truncated = page.NextCursor, true
		}
	}
	return listing
}

// scanRecords returns more than request.Limit records if there are that many, and also those before an error.
func (t Target) scanRecords(ctx context.Context, request ListRequest) (result Page, _ error) {
	filter, startTime := request.Filter, time.Now()
	filter.Limit, filter.Cursor = min(request.Limit, MaxPageSize-1)+1, request.Cursors[t.Name]
	for {
		page, err := t.Inspector.ListRecords(ctx, filter)
		result = Page{Records: append(result.Records, page.Records...), NextCursor: page.NextCursor}
		isLate := request.MaxScan != 0 && time.Since(startTime) > request.MaxScan
		if err != nil || page.NextCursor == 0 || len(result.Records) > request.Limit || isLate {
			return result, err
		}
		filter.Cursor = page.NextCursor
	}
}

// mergePages keeps the order within each instance even if its clock has stepped, since a cursor depends on that.
func mergePages(replies []Reply[Page], isNewestFirst bool) []Record {
	type keyedRecord struct {
		key    time.Time
		record *Record
	}
	compare := time.Time.Compare
	if isNewestFirst {
		compare = func(a, b time.Time) int { return b.Compare(a) }
	}
	var merged []keyedRecord
	for _, reply := range replies {
		var key time.Time
		for index := range reply.Result.Records {
			record := &reply.Result.Records[index]
			if index == 0 || compare(record.CreatedAt, key) > 0 {
				key = record.CreatedAt
			}
			merged = append(merged, keyedRecord{key, record})
		}
	}
	slices.SortStableFunc(merged, func(a, b keyedRecord) int { return compare(a.key, b.key) })
	records := make([]Record, len(merged))
	for index := range merged {
		records[index] = *merged[index].record
	}
	return records
}
