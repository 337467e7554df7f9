package apitest_test

import (
	"context"
	"database/sql"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkerneltest"
)

// The Go examples of docs/all-instances.md, which TestManualHasTheTestedExamples compares.

var Backfill = callkernel.NewMethod[struct{}, struct{}]("booking", "backfill-weights")

const backfillBatch = `UPDATE bookings SET grams = kilograms * 1000 WHERE id > ?1 AND id <= ?2 AND grams IS NULL`

func registerBackfill(k *callkernel.Kernel) {
	Backfill.Handle(k, func(ctx context.Context, run *callkernel.Run, _ struct{}) (callkernel.CommitFunc[struct{}], error) {
		for after := int64(0); ; {
			var last sql.NullInt64
			err := k.Update(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				err := tx.QueryRowContext(ctx, `SELECT max(id) FROM (SELECT id FROM bookings WHERE id > ? ORDER BY id LIMIT 1000)`, after).Scan(&last)
				if err == nil {
					_, err = tx.ExecContext(ctx, backfillBatch, after, last)
				}
				return err
			})
			if err != nil || !last.Valid {
				return nil, err
			}
			after = last.Int64
			if err := run.ReportProgress(ctx, fmt.Sprint("through id ", after)); err != nil {
				return nil, err
			}
		}
	})
}

func runBackfill(ctx context.Context, node *callkernel.Node) error {
	calls, err := Backfill.SubmitAll(ctx, node, "weights-2027-01", struct{}{})
	for _, call := range calls {
		if _, err := Backfill.WaitAt(ctx, node, call.ID); err != nil {
			return fmt.Errorf("%s: %w", call.Instance, err)
		}
	}
	return err
}

type Booking struct{ ID, Grams int64 }

type ListRequest struct{ AfterID int64 }

// ListBookings returns: SELECT id, grams FROM bookings WHERE id > :AfterID ORDER BY id LIMIT 1000
var ListBookings = callkernel.NewQuery[ListRequest, []Booking]("booking", "list")

func getNextPage(request ListRequest, bookings []Booking) (next ListRequest, hasMore bool) {
	if len(bookings) > 0 {
		request.AfterID = bookings[len(bookings)-1].ID
	}
	return request, len(bookings) == 1000
}

func sumGrams(ctx context.Context, node *callkernel.Node) (grams int64, _ error) {
	for page, err := range ListBookings.RunOnAllAt(ctx, node, ListRequest{}, getNextPage) {
		if err != nil {
			return 0, err
		}
		for _, booking := range page.Response {
			grams += booking.Grams
		}
	}
	return grams, nil
}

func listBookingWeights(ctx context.Context, tx *callkernel.Tx, request ListRequest) (bookings []Booking, _ error) {
	rows, err := tx.QueryContext(ctx, `SELECT id, grams FROM bookings WHERE id > ? ORDER BY id LIMIT 1000`, request.AfterID)
	if err != nil {
		return nil, err
	}
	for rows.Next() {
		var booking Booking
		if err := rows.Scan(&booking.ID, &booking.Grams); err != nil {
			return nil, err
		}
		bookings = append(bookings, booking)
	}
	return bookings, rows.Err()
}

func TestManualHasTheTestedExamples(t *testing.T) {
	manual, err := os.ReadFile("../../docs/all-instances.md")
	require.NoError(t, err)
	source, err := os.ReadFile("backfill_example_test.go")
	require.NoError(t, err)
	examples := regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(string(manual), -1)
	require.NotEmpty(t, examples)
	for _, example := range examples {
		require.True(t, strings.Contains(string(source), example[1]), "the test lacks the example:\n%s", example[1])
	}
}

func TestBackfillAndPagedQueryCoverEveryRowUnderFaults(t *testing.T) {
	t.Parallel()
	const instanceCount, rowCount = 3, 2500
	callkerneltest.Run(t, callkerneltest.Options{Seeds: 4}, func(t testing.TB, sim *callkerneltest.Simulation) {
		settings := callkernel.Service{Name: "booking", Instances: instanceCount, Keyed: true}
		service := sim.AddService(settings, 3, func(ctx context.Context, k *callkernel.Kernel) error {
			registerBackfill(k)
			ListBookings.Handle(k, listBookingWeights)
			return k.Migrate(ctx, func(ctx context.Context, tx *callkernel.Tx) error {
				_, err := tx.ExecContext(ctx, `CREATE TABLE IF NOT EXISTS bookings (id INTEGER PRIMARY KEY, kilograms INTEGER, grams INTEGER);
					WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < ?) INSERT OR IGNORE INTO bookings SELECT i * 7, 2, NULL FROM n`,
					rowCount)
				return err
			})
		})
		sim.Start()
		require.NoError(t, service.RunClient(runBackfill))
		sim.WaitUntilIdle()
		var grams int64
		require.NoError(t, service.RunClient(func(ctx context.Context, node *callkernel.Node) (err error) {
			grams, err = sumGrams(ctx, node)
			return err
		}))
		require.EqualValues(t, instanceCount*rowCount*2000, grams)
	})
}
