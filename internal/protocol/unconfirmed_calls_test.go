package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

// newInheritedCall returns a pending call without a routing key, whose outcome an earlier leader may have returned.
func newInheritedCall(t *testing.T) (*Machine, *call) {
	f := newEditFixture()
	m, c := f.caller.machine, f.call
	source, err := directory.New(m.self,
		directory.Instance{Name: "callee", Service: "callee", Address: "127.0.0.1:2"},
		directory.Instance{Name: "callee-2", Service: "callee", Address: "127.0.0.1:3"})
	require.NoError(t, err)
	m.directory = source
	c.State, c.AllowsEarlyResult = base.StatePending, true
	m.early.table.inherited[c.ID.Counter] = &inheritedMark{call: c}
	return m, c
}

func TestSameInstanceAsUnconfirmedCallDiscardsTheFunction(t *testing.T) {
	m, c := newInheritedCall(t)
	var draft Draft
	_, _, err := m.resolveSameInstance(&draft, "callee", c.ID)
	require.Equal(t, &UnconfirmedCallError{ID: c.ID}, err)
	require.NotNil(t, draft.Unconfirmed)
	require.True(t, m.isCallUnconfirmed(c.ID))

	c.AllowsEarlyResult = false
	_, _, err = m.resolveSameInstance(&Draft{}, "callee", c.ID)
	require.Equal(t, base.CodeInvalidArgument, base.GetCode(err))
	require.False(t, m.isCallUnconfirmed(c.ID))
}
