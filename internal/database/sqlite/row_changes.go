package sqlite

import (
	"context"
	"runtime"
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// RowCounts counts the changed rows of one table. A row that REPLACE overwrites counts as deleted and as inserted.
type RowCounts struct {
	Inserted int64 `json:"inserted"`
	Updated  int64 `json:"updated"`
	Deleted  int64 `json:"deleted"`
}

// rowCounter is the argument of the pre-update hook.
type rowCounter struct {
	countsByTable map[string]*RowCounts
}

// CountRowChanges returns the rows that the statements of run change in each table of the main database, including through triggers.
// run must prepare its statements itself, since one that was prepared earlier deletes a whole table without visiting its rows.
func (c *Conn) CountRowChanges(run func() error) (map[string]*RowCounts, error) {
	counter := &rowCounter{countsByTable: map[string]*RowCounts{}}
	var pinner runtime.Pinner
	pinner.Pin(counter)
	defer pinner.Unpin()
	sqlite3.Xsqlite3_preupdate_hook(c.tls, c.handle, getFunctionAddress(countRowChange), uintptr(unsafe.Pointer(counter)))
	defer sqlite3.Xsqlite3_preupdate_hook(c.tls, c.handle, 0, 0)
	return counter.countsByTable, run()
}

func countRowChange(_ *libc.TLS, address, _ uintptr, operation int32, schema, table uintptr, _, _ int64) {
	if libc.GoString(schema) != "main" {
		return
	}
	countsByTable, name := getPointer[rowCounter](address).countsByTable, libc.GoString(table)
	counts := countsByTable[name]
	if counts == nil {
		counts = &RowCounts{}
		countsByTable[name] = counts
	}
	switch operation {
	case sqlite3.SQLITE_INSERT:
		counts.Inserted++
	case sqlite3.SQLITE_UPDATE:
		counts.Updated++
	case sqlite3.SQLITE_DELETE:
		counts.Deleted++
	}
}

// StepInterruptibly is StepContext, except that it also interrupts a write. SQLite then rolls back the whole transaction.
func (s *Statement) StepInterruptibly(ctx context.Context) (hasRow bool, err error) {
	s.conn.interrupt = ctx
	defer func() { s.conn.interrupt = nil }()
	return s.Step()
}

// LimitValueBytes makes a statement fail on a larger text, blob or row.
func (c *Conn) LimitValueBytes(maxBytes int32) {
	sqlite3.Xsqlite3_limit(c.tls, c.handle, sqlite3.SQLITE_LIMIT_LENGTH, maxBytes)
}
