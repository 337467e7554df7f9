package protocol

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	sessionstate "github.com/gulmarfreight/callkernel/internal/protocol/session"
	"github.com/gulmarfreight/callkernel/internal/protocol/waitgraph"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// shardIndexStorage has an entry under key in record.ShardIndex for every id through *lastID.
type shardIndexStorage struct {
	*memoryStorage

	key    int64
	lastID *base.RecordID
}

func (s shardIndexStorage) ListEntries(index record.Index, from record.Entry, lastKey int64, limit int) (entries []record.Entry) {
	if index != record.ShardIndex {
		return s.memoryStorage.ListEntries(index, from, lastKey, limit)
	}
	for id := max(from.Call, 1); from.Key <= s.key && s.key <= lastKey && id <= *s.lastID && len(entries) < limit; id++ {
		entries = append(entries, record.Entry{Key: s.key, Call: id})
	}
	return entries
}

func TestScanOfReleasedShardEndsWhileEntriesAreAddedFasterThanItReads(t *testing.T) {
	n := newTestPair(ShortHandler).callee
	m := n.machine
	m.storage = shardIndexStorage{n.storage, record.GetOriginShardKey(5), &m.lastID}
	var shards directory.ShardSet
	shards.Add(5)
	m.handoff.senders.NoteWait()
	m.handoff.senders.EndScan()

	const entriesPerInterval = 2 * maxTracedCalls
	for range 10 {
		if !m.handoff.senders.IsAdmitted(testMethod) {
			break
		}
		m.lastID += entriesPerInterval
		m.now.Monotonic += waitgraph.MinTraceInterval
		m.traceReleasedShards(shards)
	}
	require.GreaterOrEqual(t, m.lastID, base.RecordID(2*entriesPerInterval), "admission must last until a scan is complete")
	require.False(t, m.handoff.senders.IsAdmitted(testMethod), "no record waits, but the releasing instance still admits calls")
}

func TestOnlyClaimReleasesIdleShardsWhileAnotherShardHasOpenRun(t *testing.T) {
	pair := newTestPair(LongHandler)
	n, m := pair.callee, pair.callee.machine
	m.host = hostWithoutDials{n}
	busyShard := directory.GetShard("key")
	idleShard := busyShard ^ 1
	pair.commit(n, func() { require.NoError(t, m.RequestShards()) })
	pair.commit(pair.caller, func() {
		var draft Draft
		id, err := pair.caller.machine.DraftCall(&draft, &CallRequest{Method: testMethod, RoutingKey: "key"})
		require.NoError(t, err)
		pair.caller.machine.ApplyDraft(&draft)
		pair.calls = append(pair.calls, &testCall{id: id})
	})
	pair.deliverMessage(0)
	pair.runJobs(n, 1)
	require.Len(t, n.attempts, 1)

	snapshot, err := directory.New(
		directory.Instance{Name: "caller", Service: "caller", Address: "127.0.0.1:1"},
		directory.Instance{Name: "callee", Service: "callee", Address: "127.0.0.1:2"},
		directory.Instance{Name: "new-owner", Service: "callee", Address: "127.0.0.1:3", Shards: "0-1023"},
	)
	require.NoError(t, err)
	pair.commit(n, func() { m.SetDirectory(snapshot) })
	// The pair has one session, which represents that of new-owner from here on.
	n.getSession().channel.Service = "callee"
	receiveQuery := func(query *wire.ShardQuery) {
		pair.commit(n, func() { m.receiveShardQuery(n.getSession(), query) })
		pair.advanceTime(time.Second)
	}

	receiveQuery(&wire.ShardQuery{Nonce: 1, IsKeyQuery: true})
	require.True(t, m.meta.Shards.Owned.Contains(idleShard), "a key query has released a shard that the open run may need")
	receiveQuery(&wire.ShardQuery{Nonce: 2})
	require.False(t, m.meta.Shards.Owned.Contains(idleShard))
	require.True(t, m.meta.Shards.Owned.Contains(busyShard))
	require.NoError(t, pair.violation)
}

// keyQueryCounter counts the key queries that are sent on it, and delivers no frame.
type keyQueryCounter struct {
	*testConn

	queryCount int
}

func (c *keyQueryCounter) Send(data []byte) {
	frame, err := wire.DecodeFrame(slices.Clone(data))
	c.node.pair.require(err == nil, "DecodeFrame: %v", err)
	for _, message := range frame.Messages {
		if query, isQuery := message.(*wire.ShardQuery); isQuery && query.IsKeyQuery {
			c.queryCount++
		}
	}
}

func TestKeyQueryIntervalFollowsLongerRetention(t *testing.T) {
	const longRetention = keyQueriesPerRetention * time.Second
	for name, retentions := range map[string]struct{ calls, keys time.Duration }{
		"Retention": {longRetention, time.Second}, "IdempotencyKeyRetention": {time.Second, longRetention},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(ShortHandler)
			pair.startCall()
			pair.settle()
			n, m := pair.callee, pair.callee.machine
			m.limits.Retention, m.limits.IdempotencyKeyRetention = retentions.calls, retentions.keys
			conn := &keyQueryCounter{testConn: n.getSession().conn.(*testConn)}
			n.getSession().outbox = sessionstate.NewOutbox(conn, &m.outputs.frame)
			formerOwner := record.FormerOwner{Instance: "caller"}
			formerOwner.Shards.Add(5)
			pair.commit(n, func() { m.editMeta().Keys.FormerOwners = []record.FormerOwner{formerOwner} })
			for range 25 {
				pair.advanceTime(100 * time.Millisecond)
			}
			require.Equal(t, 3, conn.queryCount, "key queries in 2.5 s, at an expected interval of 1 s")
			require.NoError(t, pair.violation)
		})
	}
}

func TestDrainExplainsThatUnacknowledgedResultCountsAsOpenRun(t *testing.T) {
	pair := newTestPair(ShortHandler)
	pair.startCall()
	pair.deliverMessage(0)
	pair.runJobs(pair.callee, 1)
	require.Equal(t, base.StateDone, pair.calls[0].calleeState)

	err := pair.callee.machine.checkWorkFinished()
	require.ErrorContains(t, err, "open runs: 1;")
	require.ErrorContains(t, err, "a finished run counts as open until its caller has acknowledged the result")
	require.NotContains(t, pair.caller.machine.checkWorkFinished().Error(), "finished run")
	pair.settle()
	require.NoError(t, pair.callee.machine.checkWorkFinished())
	require.NoError(t, pair.violation)
}
