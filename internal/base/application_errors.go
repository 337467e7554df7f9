package base

import (
	"errors"
	"slices"
	"strings"
)

// An application can choose a code that the kernel has too, such as "expired". Its Error is then marked, so that nobody takes it for
// the kernel's. The mark of an outcome code is stored and sent as applicationCodePrefix, which earlier releases read as an unknown
// code. Every other code is stored as it is.

const applicationCodePrefix = "application."

// errApplicationMark is the cause of a marked Error.
var errApplicationMark = errors.New("the application has created this error")

// outcomeCodes tell a caller that its own call was cancelled or has no known outcome.
var outcomeCodes = []Code{
	CodeCancelled, CodeDeadlineExceeded, CodeInDoubt, CodeExpired, CodeUnknownCall, CodeFenced, CodeStopped, CodeSuspended, CodeMoved, CodeCommitUnknown,
}

// IsOutcomeCode reports whether code, as the error of a handler, would misstate the outcome of its call.
func IsOutcomeCode(code Code) bool { return slices.Contains(outcomeCodes, code) }

// NewApplicationError returns a marked Error.
func NewApplicationError(code Code, message string) *Error {
	return &Error{Code: code, Message: message, cause: errApplicationMark}
}

// IsApplicationError reports whether the first Error in err's chain is marked.
func IsApplicationError(err error) bool {
	coded, isCoded := errors.AsType[*Error](err)
	return isCoded && coded.isMarked()
}

func (e *Error) isMarked() bool { return e.cause == errApplicationMark } //nolint:errorlint // An Error that wraps a marked one is not marked.

// getStoredCode returns the code by which e is stored, sent and compared.
func (e *Error) getStoredCode() Code {
	if e.isMarked() && IsOutcomeCode(e.Code) {
		return applicationCodePrefix + e.Code
	}
	return e.Code
}

// RestoreError returns the Error that the application gets for a stored code and message.
func RestoreError(storedCode Code, message string) *Error {
	if code, hasPrefix := strings.CutPrefix(string(storedCode), applicationCodePrefix); hasPrefix && IsOutcomeCode(Code(code)) {
		return NewApplicationError(Code(code), message)
	}
	return &Error{Code: storedCode, Message: message}
}
