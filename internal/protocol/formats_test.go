package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// raisableStorage accepts the change of its format.
type raisableStorage struct{ record.Storage }

func (raisableStorage) RaiseFormat(int) {}

func TestSessionHasVersion6OnlyOnceBothDatabasesHaveFormat8(t *testing.T) {
	pair := newTestPair(LongHandler)
	nodes := []*testNode{pair.caller, pair.callee}
	maxFormats := map[*testNode]int{}
	for _, node := range nodes {
		m := node.machine
		m.storage, m.formatVersion, maxFormats[node] = raisableStorage{m.storage}, undo.NewValue(record.Format7), record.Format7
		m.getMaxFormat = func() int { return maxFormats[node] }
	}
	advanceNodes := func() {
		pair.now.Monotonic += 2 * pair.caller.machine.limits.MaxDialBackoff
		for _, node := range nodes {
			pair.commit(node, func() { node.machine.Advance(node.machine.writerLoad) })
		}
	}
	requireVersion6 := func(expected bool) {
		t.Helper()
		advanceNodes()
		advanceNodes()
		for _, node := range nodes {
			require.Equal(t, expected, node.getSession().hasVersion6(), node.name)
		}
	}
	pair.startCall()
	requireVersion6(false)

	maxFormats[pair.callee] = record.Format8
	requireVersion6(false)

	maxFormats[pair.caller], pair.failNextCommit = record.Format8, true
	session := pair.caller.getSession()
	pair.commit(pair.caller, func() { pair.caller.machine.Advance(pair.caller.machine.writerLoad) })
	require.Same(t, session, pair.caller.getSession(), "the change of the format was rolled back")
	requireVersion6(true)
	pair.settle()
	require.NoError(t, pair.violation)
}
