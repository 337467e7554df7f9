package bench

import (
	"context"
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"
	_ "modernc.org/sqlite" // The rows are read through the standard driver, not through the kernel.

	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/testing/checker"
	"github.com/gulmarfreight/callkernel/internal/testing/testbed/deployment"
)

// rowScanners converts, by table name, a row of the application to an event.
var rowScanners = map[string]func(*sql.Rows, *checker.Event) error{
	"bookings": func(rows *sql.Rows, event *checker.Event) error {
		var payload sql.RawBytes
		err := rows.Scan(&event.CallID, &event.Token, &payload, new(int64))
		event.Kind, event.Digest = checker.KindCallRow, xxhash.Sum64(payload)
		return err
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
		group.Go(func() error {
			return readDatabase(ctx, getDatabaseFile(layout, instance.Name, instance.Name), instance.Name, history)
		})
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

// getDatabaseFile returns the path of the copy of instance on node; see docs/storage.md.
func getDatabaseFile(layout deployment.Layout, node, instance string) string {
	path := filepath.Join(getDataDirectory(layout, node), node+".db")
	if instance != node {
		path = filepath.Join(path+".replicas", instance+".db")
	}
	return path
}

// rowDigest sums the hashes of rows, in any order.
type rowDigest struct{ count, sum uint64 }

func (d *rowDigest) Record(row checker.Event) {
	var fields []byte
	for _, field := range []uint64{uint64(row.Kind), uint64(row.CallID.Epoch), uint64(row.CallID.Counter), row.Token, row.Digest, row.Number} {
		fields = binary.LittleEndian.AppendUint64(fields, field)
	}
	d.count, d.sum = d.count+1, d.sum+xxhash.Sum64(fields)
}

// compareCopies returns an error unless each instance has at least replicaCount copies with the rows that checkHistory has read.
func compareCopies(ctx context.Context, layout deployment.Layout, nodes []directory.Instance, replicaCount int) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, instance := range nodes {
		group.Go(func() error {
			digests := map[string]rowDigest{}
			for _, node := range nodes {
				path, digest := getDatabaseFile(layout, node.Name, instance.Name), rowDigest{}
				if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
					continue
				}
				if err := readDatabase(ctx, path, instance.Name, &digest); err != nil {
					return err
				}
				digests[node.Name] = digest
			}
			maps.DeleteFunc(digests, func(_ string, digest rowDigest) bool { return digest != digests[instance.Name] })
			if len(digests) < replicaCount {
				return fmt.Errorf("instance %s has its rows only on %v; expected %d copies", instance.Name, slices.Sorted(maps.Keys(digests)), replicaCount)
			}
			return nil
		})
	}
	return group.Wait()
}

func readDatabase(ctx context.Context, path, instance string, recorder checker.Recorder) error {
	database, err := sql.Open("sqlite", path)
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
