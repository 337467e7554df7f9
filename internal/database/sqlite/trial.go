package sqlite

import (
	"context"
	"errors"
	"hash/fnv"
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// schemaChangeFlag is DBFLAG_SchemaChange. While it is set, a rollback to a savepoint aborts the open queries of the connection.
const schemaChangeFlag = 1

// ErrOpenWrite is the error of RunTrial for a write while another one still returns rows, since SQLite then opens no savepoint.
var ErrOpenWrite = errors.New("the rows of another write are still open")

// Trial describes one execution of a statement.
type Trial struct {
	// ErrorCode is zero unless the statement failed. StepCount counts the instructions of SQLite's virtual machine.
	ErrorCode, RowCount, ChangeCount, StepCount uint64
	// NullCount counts the NULL values in the rows that it has returned or written. It shows what nullif has decided.
	NullCount uint64
	// ColumnHashes has one hash of the values of each result column.
	ColumnHashes []uint64
}

// RunTrial runs the bound statement to its end and undoes its changes. Open queries, last_insert_rowid() and changes() are unaffected.
// A write needs an open transaction.
func (s *Statement) RunTrial(ctx context.Context) (Trial, error) {
	if s.IsReadOnly() {
		return s.describeExecution(ctx)
	}
	state := getPointer[sqlite3.Tsqlite3](s.conn.handle)
	if state.FnVdbeWrite > 0 {
		return Trial{}, ErrOpenWrite
	}
	if err := s.conn.runStatements("SAVEPOINT trial"); err != nil {
		return Trial{}, err
	}
	lastInsertID, changeCount, earlierSchemaChange := state.FlastRowid, state.FnChange, state.FmDbFlags&schemaChangeFlag
	state.FmDbFlags &^= schemaChangeFlag // The rollback undoes no earlier change of the schema.
	s.conn.writtenNullCount = 0
	sqlite3.Xsqlite3_preupdate_hook(s.conn.tls, s.conn.handle, getFunctionAddress(countWrittenNulls), uintptr(unsafe.Pointer(s.conn)))
	trial, err := s.describeExecution(ctx)
	sqlite3.Xsqlite3_preupdate_hook(s.conn.tls, s.conn.handle, 0, 0)
	trial.NullCount += s.conn.writtenNullCount
	if s.conn.InTransaction() {
		trial.ChangeCount = uint64(state.FnChange)
		if rollbackErr := s.conn.runStatements("ROLLBACK TO trial", "RELEASE trial"); err == nil {
			err = rollbackErr
		}
	}
	state.FlastRowid, state.FnChange, state.FmDbFlags = lastInsertID, changeCount, state.FmDbFlags|earlierSchemaChange
	return trial, err
}

// describeExecution returns a failure of the statement alone as Trial.ErrorCode, and any other as an error.
func (s *Statement) describeExecution(ctx context.Context) (trial Trial, _ error) {
	const resetCounter = 1
	sqlite3.Xsqlite3_stmt_status(s.conn.tls, s.handle, sqlite3.SQLITE_STMTSTATUS_VM_STEP, resetCounter)
	hash := fnv.New64a()
	hasRow, err := s.StepContext(ctx)
	trial.ColumnHashes = make([]uint64, sqlite3.Xsqlite3_column_count(s.conn.tls, s.handle)) // The first step can compile it again.
	for ; hasRow; hasRow, err = s.StepContext(ctx) {
		trial.RowCount++
		for index, earlierHash := range trial.ColumnHashes {
			if sqlite3.Xsqlite3_column_type(s.conn.tls, s.handle, int32(index)) == sqlite3.SQLITE_NULL {
				trial.NullCount++
			}
			hash.Reset()
			_, _ = hash.Write(s.BorrowBytes(index)) // A hash returns no error.
			trial.ColumnHashes[index] = earlierHash*31 + hash.Sum64()
		}
	}
	trial.StepCount = uint64(sqlite3.Xsqlite3_stmt_status(s.conn.tls, s.handle, sqlite3.SQLITE_STMTSTATUS_VM_STEP, resetCounter))
	_ = s.Reset() // The statement has ended, so this only repeats err.
	if failure, isFailure := errors.AsType[*Error](err); isFailure && IsStatementFailure(err) && !IsInconsistency(err) && s.conn.InTransaction() {
		trial.ErrorCode, err = uint64(failure.ExtendedCode), nil
	}
	return trial, err
}

// countWrittenNulls is a pre-update hook.
func countWrittenNulls(tls *libc.TLS, address, handle uintptr, operation int32, _, _ uintptr, _, _ int64) {
	if operation == sqlite3.SQLITE_DELETE {
		return
	}
	value := tls.Alloc(wordBytes)
	defer tls.Free(wordBytes)
	for index := range sqlite3.Xsqlite3_preupdate_count(tls, handle) {
		if sqlite3.Xsqlite3_preupdate_new(tls, handle, index, value) == sqlite3.SQLITE_OK &&
			sqlite3.Xsqlite3_value_type(tls, *getPointer[uintptr](value)) == sqlite3.SQLITE_NULL {
			getPointer[Conn](address).writtenNullCount++
		}
	}
}

func (c *Conn) runStatements(texts ...string) error {
	for _, text := range texts {
		source := NewSource(text)
		statement, _, err := c.Prepare(&source, nil)
		source.Close()
		if err == nil {
			_, err = statement.Step()
			statement.Close()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
