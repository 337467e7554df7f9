package protocol

import (
	"cmp"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// convertError returns the form of err that is stored and sent.
func convertError(err error) *base.Error {
	code := cmp.Or(base.GetCode(err), base.CodeHandlerFailed)
	shownCode := string(base.RestoreError(code, "").Code)
	message := strings.TrimPrefix(err.Error(), shownCode+": ")
	if message == shownCode {
		message = ""
	}
	return &base.Error{Code: base.Code(truncateText(string(code), base.MaxNameBytes)), Message: truncateText(message, base.MaxTextBytes)}
}

// ConvertHandlerError keeps a handler that passes on an outcome code of the kernel, as from a child, from making its
// failed call look cancelled or unknown.
func ConvertHandlerError(err error) *base.Error {
	if base.IsOutcomeCode(base.GetCode(err)) {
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
