package forwarding

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

type closeRecorder struct {
	base.Conn

	isClosed bool
}

func (r *closeRecorder) Close() { r.isClosed = true }

func TestRefusalOfOneKeyKeepsTheStreamOfOtherQueries(t *testing.T) {
	table := requestTable{forwarder: &Forwarder{}, closesOnMove: true}
	for refusal, expectsClose := range map[*base.Error]bool{
		base.Errorf(base.CodeMoved, "%w", base.Errorf(base.CodeWrongShard, "shard 7 is moving")): false,
		base.Errorf(base.CodeMoved, "its kernel has not started on node payments-1"):             true,
	} {
		conn := &closeRecorder{}
		require.NoError(t, table.receiveResponse(conn, (&response{err: refusal}).encode(1)))
		require.Equal(t, expectsClose, conn.isClosed, refusal)
	}
}
