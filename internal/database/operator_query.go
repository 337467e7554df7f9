package database

import (
	"context"
	"errors"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

// MaxQueryRowBytes bounds each row of Reader.RunQuery, and each value that its statement reads or computes.
const MaxQueryRowBytes = 64 << 20

// RowWriter receives the result of Reader.RunQuery.
type RowWriter interface {
	WriteColumns(names []string) error
	// WriteRow must not keep values. Each is in its storage class: int64, float64, string, []byte or nil.
	WriteRow(values []any) error
}

// RunQuery runs one read-only statement of an operator on a snapshot. It changes the limits of the connection, so r must serve nothing else.
func (r *Reader) RunQuery(ctx context.Context, query string, output RowWriter) error {
	if offset := strings.IndexByte(query, 0); offset >= 0 {
		return base.Errorf(base.CodeInvalidArgument, "the query has a NUL byte at offset %d", offset)
	}
	err := r.runInSnapshot(ctx, func(conn *connection) error {
		conn.LimitValueBytes(MaxQueryRowBytes)
		source := sqlite.NewSource(query)
		defer source.Close()
		prepared, err := (&guard{conn: conn}).prepare(&source)
		if err != nil {
			return err
		}
		if prepared.Statement == nil {
			return base.Errorf(base.CodeInvalidArgument, "the query has no statement")
		}
		defer prepared.Close()
		switch source.Skip(prepared.text); {
		case !blankPattern.MatchString(source.GetTail()):
			return base.Errorf(base.CodeInvalidArgument, "the query has more than one statement")
		case !prepared.IsReadOnly() || prepared.control != nil || len(prepared.GetColumnNames()) == 0:
			return base.Errorf(base.CodeInvalidArgument, `the statement is not a read-only query; "callkernel repair" changes rows`)
		case prepared.CountParameters() > 0:
			return base.Errorf(base.CodeInvalidArgument, "the query has a parameter; write its value into the statement")
		}
		return writeRows(ctx, prepared.Statement, output)
	})
	return convertStatementError(err)
}

func writeRows(ctx context.Context, prepared *sqlite.Statement, output RowWriter) error {
	names := prepared.GetColumnNames()
	if err := output.WriteColumns(names); err != nil {
		return err
	}
	values := make([]any, len(names))
	return scanRows(ctx, prepared, func(Row) error {
		rowBytes := 0
		for index := range values {
			values[index] = prepared.GetValue(index)
			switch value := values[index].(type) {
			case string:
				rowBytes += len(value)
			case []byte:
				rowBytes += len(value)
			}
			if rowBytes > MaxQueryRowBytes {
				return base.Errorf(base.CodePayloadTooLarge, "a row exceeds %d MiB; select fewer columns, or substr() of them", MaxQueryRowBytes>>20)
			}
		}
		return output.WriteRow(values)
	})
}

// convertStatementError gives CodeInvalidArgument to an error of an operator's SQL, and its own code to a storage failure.
func convertStatementError(err error) error {
	_, isSQLiteError := errors.AsType[*sqlite.Error](err)
	switch code := base.GetCode(err); {
	case !sqlite.IsStatementFailure(err):
		return classifyError(err)
	case isSQLiteError, code == base.CodeStatementDenied:
		return base.Errorf(base.CodeInvalidArgument, "%s", strings.TrimPrefix(err.Error(), string(code)+": "))
	}
	return err
}
