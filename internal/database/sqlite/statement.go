package sqlite

import (
	"context"
	"fmt"
	"reflect"
	"unsafe"

	sqlite3 "modernc.org/sqlite/lib"
)

// maxRetainedBytes is the largest parameter buffer that a statement keeps after Reset.
const maxRetainedBytes = 4 << 10

// Statement is one prepared statement. Parameter and column indexes start at 0.
type Statement struct {
	conn       *Conn
	handle     uintptr
	authorizer Authorizer
	// buffers holds the bound text or blob of each parameter.
	buffers []buffer
}

// Source is an SQL text whose statements are prepared in order. The first Prepare copies it to SQLite's memory, and Close frees that.
type Source struct {
	text   string
	offset int
	conn   *Conn
	copied buffer
}

// NewSource returns the source of text, which has no NUL byte.
func NewSource(text string) Source { return Source{text: text} }

// GetTail returns the text that is not prepared yet.
func (s *Source) GetTail() string { return s.text[s.offset:] }

// Skip removes the text of a prepared statement from the tail.
func (s *Source) Skip(statementText string) { s.offset += len(statementText) }

// Close leaves the source without text.
func (s *Source) Close() {
	if s.conn != nil {
		s.copied.free(s.conn.tls)
	}
	*s = Source{}
}

// Prepare compiles the first statement in the tail of source, and returns its text. The statement is nil
// if the tail holds none. A nil authorizer allows everything.
func (c *Conn) Prepare(source *Source, authorizer Authorizer) (statement *Statement, text string, err error) {
	if source.conn == nil {
		if err := source.copied.setText(c.tls, source.text); err != nil {
			return nil, "", err
		}
		source.conn = c
	}
	address := source.copied.address + uintptr(source.offset)
	output := c.tls.Alloc(2 * wordBytes)
	defer c.tls.Free(2 * wordBytes)
	c.authorizer, c.callbackErr = authorizer, nil
	code := sqlite3.Xsqlite3_prepare_v3(c.tls, c.handle, address, -1, sqlite3.SQLITE_PREPARE_PERSISTENT, output, output+wordBytes)
	if err := c.checkResult(code); err != nil {
		return nil, "", err
	}
	if handle := *getPointer[uintptr](output); handle != 0 {
		buffers := make([]buffer, sqlite3.Xsqlite3_bind_parameter_count(c.tls, handle))
		statement = &Statement{conn: c, handle: handle, authorizer: authorizer, buffers: buffers}
	}
	return statement, source.GetTail()[:*getPointer[uintptr](output + wordBytes)-address], nil
}

// Close frees the statement.
func (s *Statement) Close() {
	sqlite3.Xsqlite3_finalize(s.conn.tls, s.handle)
	for index := range s.buffers {
		s.buffers[index].free(s.conn.tls)
	}
	*s = Statement{}
}

// IsReadOnly reports whether the statement leaves the database unchanged.
func (s *Statement) IsReadOnly() bool {
	return sqlite3.Xsqlite3_stmt_readonly(s.conn.tls, s.handle) != 0
}

// CountParameters returns the number of parameters.
func (s *Statement) CountParameters() int { return len(s.buffers) }

// Bind sets a parameter to a copy of value: an int64, float64, string, []byte or nil. A nil slice
// is NULL.
func (s *Statement) Bind(index int, value any) error {
	tls, number := s.conn.tls, int32(index+1)
	switch typed := value.(type) {
	case nil:
		return checkCode(tls, sqlite3.Xsqlite3_bind_null(tls, s.handle, number))
	case int64:
		return checkCode(tls, sqlite3.Xsqlite3_bind_int64(tls, s.handle, number, typed))
	case float64:
		return checkCode(tls, sqlite3.Xsqlite3_bind_double(tls, s.handle, number, typed))
	case string:
		if err := s.buffers[index].setText(tls, typed); err != nil {
			return err
		}
		return checkCode(tls,
			sqlite3.Xsqlite3_bind_text64(tls, s.handle, number, s.buffers[index].address, uint64(len(typed)), 0, sqlite3.SQLITE_UTF8))
	case []byte:
		if typed == nil {
			return s.Bind(index, nil)
		}
		if err := s.buffers[index].setText(tls, unsafe.String(unsafe.SliceData(typed), len(typed))); err != nil {
			return err
		}
		return checkCode(tls, sqlite3.Xsqlite3_bind_blob64(tls, s.handle, number, s.buffers[index].address, uint64(len(typed)), 0))
	default:
		// Formatting value itself would move every caller's arguments to the heap.
		return fmt.Errorf("parameter %d has unsupported type %s", number, reflect.TypeOf(value))
	}
}

// Step runs the statement to its next row, and reports whether there is one.
func (s *Statement) Step() (hasRow bool, err error) {
	s.conn.authorizer, s.conn.callbackErr = s.authorizer, nil
	code := sqlite3.Xsqlite3_step(s.conn.tls, s.handle)
	if code == sqlite3.SQLITE_ROW || code == sqlite3.SQLITE_DONE {
		return code == sqlite3.SQLITE_ROW, nil
	}
	return false, s.conn.checkResult(code)
}

// StepContext is Step, but a read-only statement fails with ctx.Err() when ctx ends. A write is
// never interrupted, because SQLite would roll back the whole transaction.
func (s *Statement) StepContext(ctx context.Context) (hasRow bool, err error) {
	if s.IsReadOnly() {
		s.conn.interrupt = ctx
	}
	hasRow, err = s.Step()
	s.conn.interrupt = nil
	return hasRow, err
}

// Reset ends the current execution. It fails only if that completes a write and the write fails.
// Every parameter must be bound again before the next Step.
func (s *Statement) Reset() (err error) {
	tls := s.conn.tls
	wasRunning := sqlite3.Xsqlite3_stmt_busy(tls, s.handle) != 0
	if code := sqlite3.Xsqlite3_reset(tls, s.handle); wasRunning {
		err = s.conn.checkResult(code)
	}
	for index := range s.buffers {
		if s.buffers[index].capacity > maxRetainedBytes {
			sqlite3.Xsqlite3_bind_null(tls, s.handle, int32(index+1))
			s.buffers[index].free(tls)
		}
	}
	return err
}
