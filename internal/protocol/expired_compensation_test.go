package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/waitgraph"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// strictStorage fails the test where the store would report corruption.
type strictStorage struct {
	*memoryStorage

	t *testing.T
}

func (s strictStorage) LoadCall(id base.RecordID) (record.CallRecord, bool) {
	call, isStored := s.memoryStorage.LoadCall(id)
	require.True(s.t, isStored, "LoadCall of the missing call %d", id)
	return call, isStored
}

func TestTracesAcceptExpiredAwaitedCompensation(t *testing.T) {
	f := newEditFixture()
	m, r := f.callee.machine, f.run
	m.storage, r.awaitedCompensation = strictStorage{f.callee.storage, t}, base.CallID{Epoch: 1, Counter: 1000}
	require.Nil(t, m.loadWaiter(waitgraph.Origin{Run: r.ID, Call: r.awaitedCompensation.Counter}))
	m.traceRunForOrdering(r, wire.Trace{})
	m.traceRunForDrain(r)
}
