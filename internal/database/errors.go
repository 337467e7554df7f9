package database

import (
	"database/sql"
	"errors"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database/pagefile"
	"github.com/gulmarfreight/callkernel/internal/database/sqlite"
)

var (
	errClosed            = base.Errorf(base.CodeStopped, "the database is closed")
	errTxEnded           = base.Errorf(base.CodeStatementDenied, "a Tx, Stmt or Rows was used after its function returned: %w", sql.ErrTxDone)
	errSnapshotLost      = base.Errorf(base.CodeTransactionAborted, "an earlier error ended the snapshot")
	errDeferredViolation = errors.New("FOREIGN KEY constraint failed: the function returned with a deferred violation")
)

// classifyError gives a storage failure its code. It keeps nil.
func classifyError(err error) error {
	if err == nil {
		return nil
	}
	code := getStorageCode(err)
	if coded, ok := err.(*base.Error); ok && coded.Code == code { //nolint:errorlint // A wrapped Error needs a new one.
		return coded
	}
	return wrapError(code, "%w", err)
}

// wrapError is base.Errorf without the repetition of code by a wrapped error.
func wrapError(code base.Code, format string, args ...any) error {
	wrapped := base.Errorf(code, format, args...)
	wrapped.Message = strings.ReplaceAll(wrapped.Message, string(code)+": ", "")
	return wrapped
}

func getStorageCode(err error) base.Code {
	switch class, code := sqlite.GetClass(err), base.GetCode(err); {
	case code == base.CodeCorrupt, code == base.CodeSyncFailed, code == base.CodeStopped, isRecoverable(code):
		return code
	case class == sqlite.ClassFull, class == sqlite.ClassOther && pagefile.IsDiskFull(err):
		return base.CodeDiskFull
	case class == sqlite.ClassBusy:
		return base.CodeTransactionAborted
	case class == sqlite.ClassCorrupt:
		return base.CodeCorrupt
	default:
		return base.CodeStorageFailed
	}
}

// isRecoverable reports whether the files are in a known state after a failure with code.
func isRecoverable(code base.Code) bool {
	return code == base.CodeDiskFull || code == base.CodeTransactionAborted || code == base.CodeTransactionTooLarge
}

// newTooLargeError is permanent, since each further attempt of a handler would occupy the writer as long.
func newTooLargeError(maxChangedBytes int64) error {
	return base.MarkPermanent(base.Errorf(base.CodeTransactionTooLarge,
		"one transaction function can change %d MiB of the database's pages; split the work into several transactions, or use Kernel.Migrate",
		maxChangedBytes>>20))
}

// IsTemporary reports whether a transaction failed on a full disk or on another program's lock, so that
// the same functions can commit later.
func IsTemporary(err error) bool {
	code := base.GetCode(err)
	return code == base.CodeDiskFull || code == base.CodeTransactionAborted && sqlite.GetClass(err) == sqlite.ClassBusy
}

// IsAbortedByFunction reports whether a statement of the running function rolled the transaction back.
func IsAbortedByFunction(err error) bool {
	code := base.GetCode(err)
	return code == base.CodeTransactionTooLarge || code == base.CodeTransactionAborted && !IsTemporary(err)
}

// describeOpenError names the file that could not be opened.
func describeOpenError(path string, err error) error {
	if sqlite.GetClass(err) == sqlite.ClassBusy || errors.Is(err, ErrReplicaBusy) {
		return base.Errorf(base.CodeDatabaseLocked, "another program holds a lock on database %q: %w", path, err)
	}
	code := getStorageCode(err)
	if sqlite.IsWALIndexFull(err) {
		code = base.CodeDiskFull
	}
	if inner := base.GetCode(err); inner == base.CodeInvalidArgument || inner == base.CodeUnsupportedVersion || inner == base.CodeDatabaseLocked {
		code = inner
	}
	return wrapError(code, "open database %q: %w", path, err)
}
