package servicewide

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"os"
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
	Columns []string
	// files has one for each instance. They have no names, so no rows remain after a kill or a closed pipe.
	files   map[string]*os.File
	replies []adminapi.Reply[adminapi.SQLResult]
}

// RunQuery returns the rows of every instance, which must be closed, or else the failures or an error.
func (o Operation) RunQuery(ctx context.Context, query QueryFunc) (*Rows, []adminapi.Failure, error) {
	rows := &Rows{files: map[string]*os.File{}}
	for _, target := range o.Instances {
		file, err := os.CreateTemp("", "callkernel-sql-")
		if err == nil {
			rows.files[target.Name], err = file, os.Remove(file.Name())
		}
		if err != nil {
			rows.Close()
			return nil, nil, fmt.Errorf("create a temporary file for the rows, in TMPDIR: %w", err)
		}
	}
	rows.replies = runOnInstances(ctx, o, true, func(ctx context.Context, target adminapi.Target) (adminapi.SQLResult, error) {
		// A repetition overwrites the earlier rows, and Scan reads only as many as its result counts.
		output := bufio.NewWriterSize(io.MultiWriter(io.NewOffsetWriter(rows.files[target.Name], 0), o.Progress), rowBufferBytes)
		result, err := query(ctx, target, output)
		return result, cmp.Or(err, output.Flush())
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
	file := io.NewSectionReader(r.files[reply.Instance], 0, math.MaxInt64)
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

// Close frees the temporary files.
func (r *Rows) Close() {
	for _, file := range r.files {
		_ = file.Close() // Its content is no longer needed.
	}
}
