package sqlite

import (
	"errors"
	"fmt"
	"syscall"

	"modernc.org/libc"
	sqlite3 "modernc.org/sqlite/lib"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
)

// Class groups result codes by the reaction that they require.
type Class int

// The classes of errors.
const (
	// ClassOther is a failure of the statement itself, such as a syntax or constraint error.
	ClassOther Class = iota
	ClassBusy
	ClassFull
	ClassCorrupt
	ClassIO
)

// Error is a failure that SQLite reported.
type Error struct {
	// ExtendedCode has the name under which GORM's TranslateError looks for it in the JSON encoding of an error.
	ExtendedCode int32
	errno        syscall.Errno
	message      string
	// cause is the error of a file, or nil.
	cause error
}

func newError(tls *libc.TLS, code int32) *Error {
	err := &Error{ExtendedCode: code, message: libc.GoString(sqlite3.Xsqlite3_errstr(tls, code))}
	if code == sqlite3.SQLITE_IOERR_WRITE || code == sqlite3.SQLITE_IOERR_FSYNC || code == sqlite3.SQLITE_IOERR_SHMSIZE {
		err.errno = syscall.Errno(*getErrno(tls))
	}
	return err
}

func getErrno(tls *libc.TLS) *int32 { return getPointer[int32](libc.X__errno_location(tls)) }

func (e *Error) Error() string {
	if e.cause != nil {
		return e.cause.Error()
	}
	if e.errno != 0 {
		return fmt.Sprintf("%s: %v (SQLite code %d)", e.message, e.errno, e.ExtendedCode)
	}
	return fmt.Sprintf("%s (SQLite code %d)", e.message, e.ExtendedCode)
}

// Unwrap returns the error of the file or of the system call that failed, if any.
func (e *Error) Unwrap() error {
	if e.cause == nil && e.errno != 0 {
		return e.errno
	}
	return e.cause
}

// Code returns the extended result code, like the method of modernc.org/sqlite's error type.
func (e *Error) Code() int { return int(e.ExtendedCode) }

// IsWALIndexFull reports whether err says that the -shm file could not grow for lack of space. Its class
// is ClassIO, not ClassFull, because in a commit it occurs after the frames were written to the WAL.
func IsWALIndexFull(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.ExtendedCode == sqlite3.SQLITE_IOERR_SHMSIZE && (failure.errno == syscall.ENOSPC || failure.errno == syscall.EDQUOT)
}

// GetClass returns the class of the first Error in err's chain, or ClassOther.
func GetClass(err error) Class {
	failure, ok := errors.AsType[*Error](err)
	switch {
	case !ok, failure.ExtendedCode == sqlite3.SQLITE_CORRUPT_VTAB:
		// A full-text index that disagrees with its content table is no damage to the file.
		return ClassOther
	case base.GetCode(failure.cause) == base.CodeCorrupt:
		return ClassCorrupt
	}
	switch failure.ExtendedCode & 0xff {
	case sqlite3.SQLITE_BUSY, sqlite3.SQLITE_PROTOCOL:
		return ClassBusy
	case sqlite3.SQLITE_FULL:
		return ClassFull
	case sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB:
		return ClassCorrupt
	case sqlite3.SQLITE_IOERR, sqlite3.SQLITE_CANTOPEN:
		return ClassIO
	default:
		return ClassOther
	}
}

// IsStatementFailure reports whether the statement that has returned err is itself the cause. SQLite also returns
// SQLITE_FULL without a failed write, such as for an AUTOINCREMENT column that has reached the largest integer.
func IsStatementFailure(err error) bool {
	class := GetClass(err)
	return class == ClassOther || class == ClassFull && !pagefile.IsDiskFull(err)
}

// IsReadFailure reports whether the VFS could not read a file. The unix VFS returns SQLITE_IOERR_CORRUPTFS for EIO.
func IsReadFailure(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	if ok && failure.cause != nil {
		return IsReadFailure(failure.cause)
	}
	return ok && (failure.ExtendedCode == sqlite3.SQLITE_IOERR_READ || failure.ExtendedCode == sqlite3.SQLITE_IOERR_CORRUPTFS)
}

// IsInconsistency reports whether SQLite has found a contradiction in pages that all match their checksums. Statements can
// cause that in an intact file, such as by deleting the row that a running join is about to read.
func IsInconsistency(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && failure.cause == nil && GetClass(failure) == ClassCorrupt
}

// checkCode converts the result of a function that leaves no message on the connection.
func checkCode(tls *libc.TLS, code int32) error {
	if code == sqlite3.SQLITE_OK {
		return nil
	}
	return newError(tls, code)
}

// checkResult converts the result of the connection's latest call. If a callback failed that call,
// it returns the callback's error.
func (c *Conn) checkResult(code int32) error {
	if code == sqlite3.SQLITE_OK {
		return nil
	}
	if err := c.callbackErr; err != nil {
		c.callbackErr = nil
		return err
	}
	err := newError(c.tls, code)
	err.message = libc.GoString(sqlite3.Xsqlite3_errmsg(c.tls, c.handle))
	return c.attachFileError(err)
}

// convertFileError returns the result code for the outcome of an operation on a file, and keeps err for the
// statement that fails because of it.
func (c *Conn) convertFileError(err error, failureCode int32) int32 {
	switch {
	case err == nil:
		return sqlite3.SQLITE_OK
	case pagefile.IsDiskFull(err):
		failureCode = sqlite3.SQLITE_FULL
	case base.GetCode(err) == base.CodeCorrupt:
		failureCode = sqlite3.SQLITE_IOERR_DATA // SQLite continues after SQLITE_CORRUPT in some statements.
	}
	if c.fileErrors == nil {
		c.fileErrors = map[int32]error{}
	}
	c.fileErrors[failureCode] = err
	return failureCode
}

func (c *Conn) attachFileError(err *Error) *Error {
	err.cause, c.fileErrors = c.fileErrors[err.ExtendedCode], nil
	return err
}
