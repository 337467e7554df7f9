package bench

import (
	"context"
	"database/sql"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"
	_ "modernc.org/sqlite" // The rows are read through the standard driver, not through the kernel.

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
)

// rowScanners converts, by table name, a row of the application to an event.
var rowScanners = map[string]func(*sql.Rows, *checker.Event) error{
	"bookings": func(rows *sql.Rows, event *checker.Event) error {
		event.Kind = checker.KindCallRow
		return rows.Scan(&event.CallID, &event.Token, new(sql.RawBytes), new(int64))
	},
	"effects": func(rows *sql.Rows, event *checker.Event) error {
		var payload sql.RawBytes
		var effectID int64
		err := rows.Scan(&event.CallID, &event.Token, &payload, &effectID)
		event.Kind, event.Digest = checker.KindEffectRow, computeDigest(payload, effectID)
		return err
	},
	"cancels": func(rows *sql.Rows, event *checker.Event) error {
		event.Kind = checker.KindCancelRow
		return rows.Scan(&event.CallID, &event.Number, new(int64))
	},
}

// checkHistory checks the observations and rows that stopped instances have left in layout.
func checkHistory(ctx context.Context, layout deployment.Layout, instances []directory.Instance) (*checker.Report, error) {
	history := checker.New(string(layout))
	defer history.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, instance := range instances {
		group.Go(func() error { return checker.ReadLog(layout.InstanceFile(instance.Name, observationsFile), history) })
		group.Go(func() error { return readDatabase(ctx, layout, instance.Name, history) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	// Without a fault layer, nothing records the results on the wire; the effects show what callees did.
	summary, err := history.Check(checker.Options{PartialRunStates: true})
	if err != nil {
		return nil, err
	}
	return new(checker.Merge(summary)), nil
}

func readDatabase(ctx context.Context, layout deployment.Layout, instance string, recorder checker.Recorder) error {
	database, err := sql.Open("sqlite", layout.DatabaseFile(instance))
	if err != nil {
		return err
	}
	defer database.Close()
	for table := range rowScanners {
		if err := readTable(ctx, database, table, instance, recorder); err != nil {
			return fmt.Errorf("read table %s of instance %s: %w", table, instance, err)
		}
	}
	return nil
}

func readTable(ctx context.Context, database *sql.DB, table, instance string, recorder checker.Recorder) error {
	rows, err := database.QueryContext(ctx, "SELECT *, rowid FROM "+table)
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		event := checker.Event{Instance: instance}
		if err := rowScanners[table](rows, &event); err != nil {
			return err
		}
		recorder.Record(event)
	}
	return rows.Err()
}
