package fencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/record"
)

func TestNewDatabaseWithEveryAnswerBlamesNoPeer(t *testing.T) {
	g := newGuard(t, record.Meta{FileIdentity: "file"}, 1, false)
	g.StartVerification(nil)
	confirmAll(g, 0, "peer-0")
	require.True(t, g.Advance().Trust)
	require.ErrorContains(t, g.CheckActive(), "waits for no peer")
}
