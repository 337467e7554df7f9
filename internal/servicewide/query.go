package servicewide

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/adminapi"
	"github.com/gulmarfreight/callkernel/internal/base"
)

const rowBufferBytes = 64 << 10

// QueryFunc is adminapi.DataController.RunSQL of target, with its request.
type QueryFunc func(ctx context.Context, target adminapi.Target, output io.Writer) (adminapi.SQLResult, error)

// Rows is the complete result of a query. It is in temporary files, so that a slow consumer holds no snapshot on a node, a failover
// can restart one instance's rows, and nothing is printed of an incomplete result.
type Rows struct {
	Columns   []string
	directory string
	replies   []adminapi.Reply[adminapi.SQLResult]
}

// RunQuery returns the rows of every instance, which must be closed, or else the failures or an error.
func (o Operation) RunQuery(ctx context.Context, query QueryFunc) (*Rows, []adminapi.Failure, error) {
	directory, err := os.MkdirTemp("", "callkernel-sql-")
	if err != nil {
		return nil, nil, fmt.Errorf("set TMPDIR to a directory for the rows: %w", err)
	}
	rows := &Rows{directory: directory}
	rows.replies = runOnInstances(ctx, o, true, func(ctx context.Context, target adminapi.Target) (adminapi.SQLResult, error) {
		file, err := os.Create(rows.getPath(target.Name))
		if err != nil {
			return adminapi.SQLResult{}, err
		}
		output := bufio.NewWriterSize(io.MultiWriter(file, o.Progress), rowBufferBytes)
		result, err := query(ctx, target, output)
		return result, errors.Join(err, output.Flush(), file.Close())
	})
	failures := adminapi.ListFailures(rows.replies)
	if len(failures) == 0 {
		failures = rows.compareColumns()
	}
	if len(failures) > 0 {
		rows.Close()
		return nil, failures, nil
	}
	return rows, nil, nil
}

// compareColumns sets Columns. The instances differ for SELECT * while a migration is rolled out.
func (r *Rows) compareColumns() (failures []adminapi.Failure) {
	for index, reply := range r.replies {
		if index == 0 {
			r.Columns = reply.Result.Columns
		} else if !slices.Equal(reply.Result.Columns, r.Columns) {
			failures = append(failures, adminapi.Failure{Instance: reply.Instance, Error: base.Errorf(base.CodeInvalidArgument,
				"it has the columns %q, but %s has %q; name the columns in the query", reply.Result.Columns, r.replies[0].Instance, r.Columns)})
		}
	}
	return failures
}

func (r *Rows) getPath(instance string) string { return filepath.Join(r.directory, instance) }

// Scan calls visit for each row, by instance, until that fails. It can be repeated. visit must not keep values.
func (r *Rows) Scan(ctx context.Context, visit func(instance string, values []any) error) error {
	for _, reply := range r.replies {
		if err := r.scanInstance(ctx, reply, visit); err != nil {
			return err
		}
	}
	return nil
}

func (r *Rows) scanInstance(ctx context.Context, reply adminapi.Reply[adminapi.SQLResult], visit func(string, []any) error) error {
	file, err := os.Open(r.getPath(reply.Instance))
	if err != nil {
		return err
	}
	defer file.Close()
	input, values := bufio.NewReaderSize(file, rowBufferBytes), make([]any, len(r.Columns))
	for range reply.Result.RowCount {
		if err := cmp.Or(ctx.Err(), adminapi.DecodeRow(input, values)); err != nil {
			return fmt.Errorf("read the rows of %s: %w", reply.Instance, err)
		}
		if err := visit(reply.Instance, values); err != nil {
			return err
		}
	}
	return nil
}

// Close removes the temporary files.
func (r *Rows) Close() { os.RemoveAll(r.directory) }
