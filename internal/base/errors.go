package base

import (
	"errors"
	"fmt"
)

// Code classifies an error. Codes are stored and sent, so their text never changes.
type Code string

// The kernel's codes. The root package documents each one.
const (
	CodeInvalidArgument     Code = "invalid_argument"
	CodePayloadTooLarge     Code = "payload_too_large"
	CodeInvalidPayload      Code = "invalid_payload"
	CodeUnknownService      Code = "unknown_service"
	CodeUnknownMethod       Code = "unknown_method"
	CodeUnknownCall         Code = "unknown_call"
	CodeExpired             Code = "expired"
	CodeWrongShard          Code = "wrong_shard"
	CodePermissionDenied    Code = "permission_denied"
	CodeDraining            Code = "draining"
	CodeBacklogFull         Code = "backlog_full"
	CodeIdempotencyConflict Code = "idempotency_conflict"
	CodeCallFinished        Code = "call_finished"
	CodeTooManySignals      Code = "too_many_signals"
	CodeUnknownCallback     Code = "unknown_callback"
	CodeCallbackClosed      Code = "callback_closed"
	CodeDeadlock            Code = "deadlock"
	CodeRedriveRefused      Code = "redrive_refused"
	CodeTerminated          Code = "terminated"
	CodeCancelled           Code = "cancelled"
	CodeDeadlineExceeded    Code = "deadline_exceeded"
	CodeInDoubt             Code = "in_doubt"
	CodeResolved            Code = "resolved"
	CodeHandlerFailed       Code = "handler_failed"
	CodePanic               Code = "panic"
	CodeProcessCrashed      Code = "process_crashed"
	CodeAttemptTimeout      Code = "attempt_timeout"
	CodeAttemptEnded        Code = "attempt_ended"
	CodeSuspended           Code = "suspended"
	CodeInTransaction       Code = "in_transaction"
	CodeTransactionAborted  Code = "transaction_aborted"
	CodeTransactionTooLarge Code = "transaction_too_large"
	CodeNotReady            Code = "not_ready"
	CodeUnresponsive        Code = "unresponsive"
	CodeStatementDenied     Code = "statement_denied"
	CodeDatabaseLocked      Code = "database_locked"
	CodeWrongDatabase       Code = "wrong_database"
	CodeUnsupportedVersion  Code = "unsupported_version"
	CodeMalformedFrame      Code = "malformed_frame"
	CodeDiskFull            Code = "disk_full"
	CodeSyncFailed          Code = "sync_failed"
	CodeStorageFailed       Code = "storage_failed"
	CodeCorrupt             Code = "corrupt"
	CodeFenced              Code = "fenced"
	CodeStopped             Code = "stopped"
	CodeMoved               Code = "moved"
	CodeCommitUnknown       Code = "commit_unknown"
	CodeReplicasNeeded      Code = "replicas_needed"
	CodeUnaccounted         Code = "unaccounted"
)

// Error is an error with a stable code. Code and Message survive storage and the wire.
type Error struct {
	Code    Code   `json:"code"`
	Message string `json:"message"`
	cause   error
}

// Errorf returns an Error with a formatted message. The format may wrap errors with %w. An argument can be
// input of any length, so a message beyond MaxTextBytes loses its middle.
func Errorf(code Code, format string, args ...any) *Error {
	cause := fmt.Errorf(format, args...)
	return &Error{Code: code, Message: ShortenText(cause.Error(), MaxTextBytes), cause: cause}
}

func (e *Error) Error() string {
	if e.Message == "" {
		return string(e.Code)
	}
	return string(e.Code) + ": " + e.Message
}

// Is reports whether target is an Error with the same stored code. A deadline is a kind of cancel, so
// CodeDeadlineExceeded also matches CodeCancelled. CodeCommitUnknown also matches CodeSyncFailed, which
// was the only unknown outcome before replication.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	if !ok {
		return false
	}
	code, targetCode := e.getStoredCode(), other.getStoredCode()
	return targetCode == code || targetCode == CodeCancelled && code == CodeDeadlineExceeded || targetCode == CodeSyncFailed && code == CodeCommitUnknown
}

// Unwrap returns the local cause, which does not cross the wire.
func (e *Error) Unwrap() error {
	if e.isMarked() {
		return nil
	}
	return e.cause
}

// GetCode returns the stored code of the first Error in err's chain, or "" if there is none.
func GetCode(err error) Code {
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.getStoredCode()
	}
	return ""
}

type permanentError struct{ error }

func (e permanentError) Unwrap() error { return e.error }

// MarkPermanent wraps err so that a handler that returns it is not retried. It keeps nil.
func MarkPermanent(err error) error {
	if err == nil {
		return nil
	}
	return permanentError{err}
}

// IsPermanent reports whether err's chain passed through MarkPermanent.
func IsPermanent(err error) bool {
	return errors.As(err, new(permanentError))
}

type mismatchError struct{ error }

func (e mismatchError) Unwrap() error { return e.error }

// MarkMismatch wraps err to say that stored data does not fit the running code, such as a payload that
// does not fit its Go type. No retry helps, but a deploy or a rollback does. It keeps nil.
func MarkMismatch(err error) error {
	if err == nil {
		return nil
	}
	return mismatchError{err}
}

// IsMismatch reports whether err's chain passed through MarkMismatch.
func IsMismatch(err error) bool {
	return errors.As(err, new(mismatchError))
}

// ErrNoPeerAnswered is wrapped by the error of a recovery that reaches no peer, and therefore needs RecoverOptions.Force.
var ErrNoPeerAnswered = errors.New("no peer has answered")

// ErrDatabaseReplaced is wrapped by the error of a recovery that would retire a later database, and therefore needs RecoverOptions.Force.
var ErrDatabaseReplaced = errors.New("this database was replaced")
