package database

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// A View that a handover interrupts must not report a failure of the storage.
func TestClosedDatabaseKeepsItsCode(t *testing.T) {
	require.Equal(t, base.CodeStopped, base.GetCode(classifyError(errClosed)))
}
