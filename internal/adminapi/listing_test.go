package adminapi

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// sliceInspector scans at most two records per page, and matches those that are running.
type sliceInspector struct {
	Inspector

	records []Record
}

func (s sliceInspector) ListRecords(_ context.Context, filter Filter) (page Page, _ error) {
	for index := int(filter.Cursor); index < len(s.records); index++ {
		if s.records[index].State == base.StateRunning {
			page.Records = append(page.Records, s.records[index])
		}
		if len(page.Records) == filter.Limit || index == int(filter.Cursor)+1 {
			page.NextCursor = base.RecordID(index + 1)
			break
		}
	}
	return page, nil
}

func TestPagesOfFleetHaveEachRecordOnce(t *testing.T) {
	var fleet Fleet
	var expected []base.CallID
	// The clock of b steps back, and a has a long range without a match.
	for epoch, seconds := range map[base.Epoch][]int64{1: {1, 4, 0, 0, 0, 0, 0, 9}, 2: {7, 8, 2, 3, 10}, 3: {}} {
		name := string(rune('a' + epoch - 1))
		var records []Record
		for index, second := range seconds {
			record := Record{Instance: name, CallID: base.CallID{Epoch: epoch, Counter: base.RecordID(index + 1)}, CreatedAt: time.Unix(second, 0)}
			if second != 0 {
				record.State, expected = base.StateRunning, append(expected, record.CallID)
			}
			records = append(records, record)
		}
		fleet = append(fleet, Target{Name: name, Inspector: sliceInspector{records: records}})
	}
	for _, request := range []ListRequest{{Limit: 1}, {Limit: 3}, {Limit: 100}, {Limit: 3, MaxScan: time.Nanosecond}} {
		var listed []base.CallID
		for hasMore := true; hasMore; {
			listing := fleet.ListPage(t.Context(), request)
			require.LessOrEqual(t, len(listing.Records), request.Limit)
			for _, record := range listing.Records {
				listed = append(listed, record.CallID)
			}
			hasMore, request.Cursors = listing.Truncated, listing.Cursors
		}
		require.ElementsMatch(t, expected, listed, "limit %d", request.Limit)
	}
}
