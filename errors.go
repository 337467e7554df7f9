package callkernel

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol"
)

// Code classifies an error. It is a string of at most 128 bytes, and services define their own
// beside the kernel's.
type Code = base.Code

// Error is an error whose fields survive storage and the wire:
//
//	Code    Code
//	Message string
//
// The type that implements error, and that errors.As finds, is *Error. errors.Is reports two of them
// with the same Code as equal, with the exception that [NewError] describes.
type Error = base.Error

// ErrEffectKept completes a hook of [Method.OnCompensate] or [Method.OnAbort] that undoes nothing, as if the method had no such hook.
// The writes of the hook are discarded, and a re-drive does not repeat the effect.
var ErrEffectKept = protocol.ErrEffectKept

// NewError returns an error with a code. Declare it where caller and callee both see it, and the
// caller can test for it with errors.Is.
//
// The code may be one that the kernel uses too. The error then still reaches the caller as it is. It never matches a sentinel that
// states the outcome of a call: those of cancelled, deadline_exceeded, in_doubt, expired, unknown_call, fenced, stopped, suspended, moved
// and commit_unknown. [GetCode] returns the same text for both, and the CLI shows the service's as "application.expired".
func NewError(code Code, message string) error {
	if isKernelCode[code] {
		return base.NewApplicationError(code, message)
	}
	return &Error{Code: code, Message: message}
}

// isKernelCode is complete once the package is initialized.
var isKernelCode = map[Code]bool{base.CodeMalformedFrame: true}

func newSentinel(code Code) error {
	isKernelCode[code] = true
	return &Error{Code: code}
}

// Permanent marks an error so that it is not retried: a step returns it to the handler, and a handler's call fails with it. It keeps nil.
func Permanent(err error) error { return base.MarkPermanent(err) }

// GetCode returns the code of the first [Error] in err's chain, or "" if there is none.
func GetCode(err error) Code { return base.RestoreError(base.GetCode(err), "").Code }

// copyError keeps the application from modifying a record's error, and converts nil to a nil error.
func copyError(stored *Error) error {
	if stored == nil {
		return nil
	}
	return base.RestoreError(stored.Code, stored.Message)
}
