package callkernelhttp

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
)

func TestKernelErrorThatQuotesHandlerIsHidden(t *testing.T) {
	for _, code := range []base.Code{base.CodeSuspended, base.CodeAttemptEnded, base.CodeStatementDenied} {
		require.Equal(t, &base.Error{Code: code, Message: "the service has the cause"}, convertError(base.Errorf(code, "internal text")))
	}
	require.Equal(t, "public text", convertError(callkernel.NewError(base.CodeSuspended, "public text")).Message)
}
