package protocol

import (
	"cmp"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// convertError returns the form of err that is stored and sent.
func convertError(err error) *base.Error {
	code := cmp.Or(base.GetCode(err), base.CodeHandlerFailed)
	message := strings.TrimPrefix(err.Error(), string(code)+": ")
	if message == string(code) {
		message = ""
	}
	return &base.Error{Code: base.Code(truncateText(string(code), base.MaxNameBytes)), Message: truncateText(message, base.MaxTextBytes)}
}

// callerCodes tell a caller that its own call was cancelled or has no known outcome.
var callerCodes = []base.Code{
	base.CodeCancelled, base.CodeDeadlineExceeded, base.CodeInDoubt,
	base.CodeExpired, base.CodeUnknownCall, base.CodeFenced, base.CodeStopped, base.CodeSuspended, base.CodeMoved, base.CodeCommitUnknown,
}

// ConvertHandlerError keeps a handler that passes on such a code, as from a child, from making its
// failed call look like one of those.
func ConvertHandlerError(err error) *base.Error {
	if slices.Contains(callerCodes, base.GetCode(err)) {
		err = base.Errorf(base.CodeHandlerFailed, "%w", err)
	}
	return convertError(err)
}

func truncateText(text string, limit int) string {
	if len(text) <= limit {
		return text
	}
	return strings.ToValidUTF8(text[:limit], "")
}
