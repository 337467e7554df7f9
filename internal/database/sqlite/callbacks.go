package sqlite

import (
	"errors"
	"unsafe"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"
)

// Action is one thing that a statement is about to do. https://sqlite.org/c3ref/c_alter_table.html
// lists the codes and the meaning of their two arguments.
type Action struct {
	Code          int32
	First, Second string
	// HasSecond distinguishes an empty Second from an absent one.
	HasSecond bool
	// Schema is "main", "temp" or the name of an attached database, if the action concerns one.
	Schema string
}

// Authorizer judges each action while a statement is compiled, which recurs after a schema change.
// Any error but ErrSkipAction fails the statement with that error.
type Authorizer func(Action) error

// ErrSkipAction is returned by an Authorizer to run the statement without the action.
var ErrSkipAction = errors.New("skip the action")

// interruptCheckInstructions is the number of bytecode instructions between checks of a context.
const interruptCheckInstructions = 4096

// installCallbacks gives SQLite the address of c. That is safe because c is on the heap, and SQLite
// calls back only during a method of c.
func (c *Conn) installCallbacks() {
	address := uintptr(unsafe.Pointer(c))
	sqlite3.Xsqlite3_set_authorizer(c.tls, c.handle, getFunctionAddress(authorizeAction), address)
	sqlite3.Xsqlite3_progress_handler(c.tls, c.handle, interruptCheckInstructions, getFunctionAddress(checkInterrupt), address)
	// The WAL hook replaces automatic checkpoints, which discard their errors.
	sqlite3.Xsqlite3_wal_hook(c.tls, c.handle, getFunctionAddress(reportCommit), address)
}

func authorizeAction(_ *libc.TLS, address uintptr, code int32, first, second, schema, _ uintptr) int32 {
	conn := getPointer[Conn](address)
	if conn.authorizer == nil {
		return sqlite3.SQLITE_OK
	}
	action := Action{Code: code, First: libc.GoString(first), Second: libc.GoString(second), HasSecond: second != 0, Schema: libc.GoString(schema)}
	switch err := conn.authorizer(action); {
	case err == nil:
		return sqlite3.SQLITE_OK
	case errors.Is(err, ErrSkipAction):
		return sqlite3.SQLITE_IGNORE
	default:
		conn.callbackErr = err
		return sqlite3.SQLITE_DENY
	}
}

func checkInterrupt(_ *libc.TLS, address uintptr) int32 {
	conn := getPointer[Conn](address)
	if conn.interrupt == nil || conn.interrupt.Err() == nil {
		return 0
	}
	conn.callbackErr = conn.interrupt.Err()
	return 1
}

func reportCommit(_ *libc.TLS, address, _, _ uintptr, walFrames int32) int32 {
	if conn := getPointer[Conn](address); conn.onCommit != nil {
		conn.onCommit(int(walFrames))
	}
	return sqlite3.SQLITE_OK
}
