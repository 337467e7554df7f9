package protocol

import (
	"cmp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	sessionstate "github.com/gulmarfreight/callkernel/internal/protocol/session"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// shardMessageRecorder records the key queries and shard reports that are sent on it, and delivers no frame.
type shardMessageRecorder struct {
	*testConn
	queryCount int
	reports    []wire.ShardReport
}

func (c *shardMessageRecorder) Send(data []byte) {
	frame, err := wire.DecodeFrame(slices.Clone(data))
	c.node.pair.require(err == nil, "DecodeFrame: %v", err)
	for _, message := range frame.Messages {
		if query, isQuery := message.(*wire.ShardQuery); isQuery && query.IsKeyQuery {
			c.queryCount++
		} else if report, isReport := message.(*wire.ShardReport); isReport {
			c.reports = append(c.reports, *report)
		}
	}
}

func (n *testNode) recordShardMessages() *shardMessageRecorder {
	conn := &shardMessageRecorder{testConn: n.getSession().conn.(*testConn)}
	n.getSession().outbox = sessionstate.NewOutbox(conn, &n.machine.outputs.frame)
	return conn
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
			conn := n.recordShardMessages()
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

func parseShards(t *testing.T, text string) (shards directory.ShardSet) {
	if text != "" {
		var err error
		shards, err = directory.ParseShards(text)
		require.NoError(t, err)
	}
	return shards
}

// assignShards gives the callee a directory in which it has shards, and a sibling has siblingShards.
func (p *testPair) assignShards(t *testing.T, shards, siblingShards string) {
	snapshot, err := directory.New(
		directory.Instance{Name: "caller", Service: "caller", Address: "127.0.0.1:1"},
		directory.Instance{Name: "callee", Service: "callee", Address: "127.0.0.1:2", Shards: shards},
		directory.Instance{Name: "sibling", Service: "callee", Address: "127.0.0.1:3", Shards: siblingShards},
	)
	require.NoError(t, err)
	p.commit(p.callee, func() { p.callee.machine.SetDirectory(snapshot) })
}

func TestInstanceServesTheShardsThatItsDatabaseStores(t *testing.T) {
	for name, test := range map[string]struct {
		held, owned, assigned, siblingShards, expected string
		isDraining, isConflict                         bool
	}{
		"new database":                  {assigned: "0-511", siblingShards: "512-1023", expected: "0-511"},
		"unfinished first claim":        {held: "0-511", assigned: "0-511", siblingShards: "512-1023", expected: "0-511"},
		"shards given away":             {owned: "0-511", assigned: "0-9", siblingShards: "10-1023", expected: "0-511", isConflict: true},
		"unfinished claim of a move":    {held: "0-511", owned: "0-9", assigned: "0-511", siblingShards: "512-1023", expected: "0-9", isConflict: true},
		"only shard 0":                  {owned: "0", assigned: "0-1", siblingShards: "2-1023", expected: "0", isConflict: true},
		"drained by b445def9":           {assigned: "0-511", siblingShards: "512-1023", isDraining: true},
		"schedule owner without shards": {owned: "0"},
		"formerly the only instance":    {owned: "0-1023", expected: "0-1023"},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(ShortHandler)
			m := pair.callee.machine
			pair.assignShards(t, test.assigned, test.siblingShards)
			pair.commit(pair.callee, func() {
				meta := m.editMeta()
				meta.Draining = test.isDraining
				meta.Shards = record.ShardState{IsTracked: true, Held: parseShards(t, cmp.Or(test.held, test.owned)), Owned: parseShards(t, test.owned)}
			})
			expected := parseShards(t, test.expected)
			require.Equal(t, expected, pair.callee.storage.meta.Shards.Owned)
			require.Equal(t, test.isConflict, m.describeShardConflict() != "", m.describeShardConflict())
			for shard := range base.ShardCount {
				require.Equal(t, expected.Contains(shard), m.checkShard(shard) == nil, "shard %d", shard)
			}
		})
	}
}

func TestInstanceWithoutStoredShardAcceptsNeitherItsKeysNorItsSchedules(t *testing.T) {
	const key = "key"
	for stored, isOwner := range map[string]bool{"0-1023": true, strconv.Itoa(directory.GetShard(key) ^ 1): false} {
		pair := newTestPair(ShortHandler)
		m, shards := pair.callee.machine, parseShards(t, stored)
		pair.assignShards(t, "0-1023", "")
		pair.commit(pair.callee, func() { m.editMeta().Shards = record.ShardState{IsTracked: true, Held: shards, Owned: shards} })
		isAccepted, _ := m.CheckSubmission(&Draft{}, &CallRequest{Method: testMethod, IdempotencyKey: key}, nil)
		require.Equal(t, isOwner, isAccepted, stored)
		require.Equal(t, isOwner, m.ownsSchedules(), stored)
	}
}

// keyStorage has one idempotency key, which was saved while keyID was the highest record id.
type keyStorage struct {
	*memoryStorage
	keyID base.RecordID
}

func (s keyStorage) HasKeysThrough(id base.RecordID) bool { return s.keyID <= id }

// A sibling of release b445def9 claims each shard that no report holds, and every sibling forgets a former owner that reports no keys.
func TestShardReportHasOwnedShardsAndEarlierKeys(t *testing.T) {
	const releasedAfter = 10
	for name, test := range map[string]struct {
		owned, siblingShards, released, expectedHeld string
		keyID                                        base.RecordID
		expectsKeys                                  bool
	}{
		"owner":          {owned: "0-511", siblingShards: "512-1023", expectedHeld: "0-511"},
		"schedule owner": {expectedHeld: "0"},
		"earlier key":    {owned: "0-9", siblingShards: "10-1023", released: "10-511", expectedHeld: "0-9", keyID: releasedAfter, expectsKeys: true},
		"later key":      {owned: "0-9", siblingShards: "10-1023", released: "10-511", expectedHeld: "0-9", keyID: releasedAfter + 1},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(ShortHandler)
			pair.startCall()
			pair.settle()
			n, m, owned, released := pair.callee, pair.callee.machine, parseShards(t, test.owned), parseShards(t, test.released)
			pair.assignShards(t, test.owned, test.siblingShards)
			pair.commit(n, func() {
				m.editMeta().Shards = record.ShardState{IsTracked: true, Held: owned, Owned: owned}
				m.editMeta().Keys = record.KeyOwnership{Released: released, ReleasedAfter: releasedAfter}
			})
			m.storage = keyStorage{n.storage, test.keyID}
			n.getSession().channel.Service = "callee" // The only session represents a sibling from here on.
			conn := n.recordShardMessages()
			pair.commit(n, func() { m.receiveShardQuery(n.getSession(), &wire.ShardQuery{Nonce: 7}) })
			require.Equal(t, []wire.ShardReport{{
				Nonce: 7, Held: parseShards(t, test.expectedHeld), Instances: []string{"caller"}, Released: released, HasKeys: test.expectsKeys,
			}}, conn.reports)
		})
	}
}

func TestOnlyClaimEndsDrainOfItsSender(t *testing.T) {
	for isKeyQuery, expected := range map[bool]wire.DrainState{true: wire.Drained, false: wire.NotDrained} {
		pair := newTestPair(ShortHandler)
		pair.startCall()
		pair.settle()
		n, m := pair.callee, pair.callee.machine
		pair.commit(n, func() { m.storeDrainState(n.getSession().channel, wire.Drained) })
		pair.commit(n, func() { m.receiveShardQuery(n.getSession(), &wire.ShardQuery{IsKeyQuery: isKeyQuery}) })
		require.Equal(t, expected, n.getSession().channel.Drain, "IsKeyQuery=%t", isKeyQuery)
	}
}

func TestSubmissionAsksFormerOwnerUntilItsKeysHaveExpired(t *testing.T) {
	pair := newTestPair(ShortHandler)
	pair.startCall()
	pair.settle()
	n, m := pair.callee, pair.callee.machine
	formerOwners := []record.FormerOwner{{Instance: "caller", Shards: parseShards(t, "0-1023"), Nonce: 7}}
	n.runCycle(func() { m.editMeta().Keys.FormerOwners = formerOwners })
	requireAccepted := func(expected bool, askedOwners []record.FormerOwner) {
		t.Helper()
		isAccepted, missingOwners := m.CheckSubmission(&Draft{}, &CallRequest{Method: testMethod, IdempotencyKey: "key"}, askedOwners)
		require.Equal(t, expected, isAccepted)
		require.Equal(t, expected, len(missingOwners) == 0)
	}
	requireAccepted(false, nil)
	requireAccepted(true, formerOwners)
	for _, report := range []*wire.ShardReport{{Nonce: 7}, {Nonce: getKeyQueryNonce(formerOwners[0]), HasKeys: true}} {
		n.runCycle(func() { m.receiveShardReport(n.getSession(), report) })
		requireAccepted(false, nil)
	}
	pair.runControl() // It delivers the key query, and the answer of the instance without keys.
	requireAccepted(true, nil)
}

func TestSubmissionWaitsForFormerOwnerUntilItIsDrainedAndUnlistedOrRetired(t *testing.T) {
	for name, test := range map[string]struct {
		isDrained, isListed, isRetired, isAwaited bool
	}{
		"listed":                 {isListed: true, isAwaited: true},
		"drained and listed":     {isDrained: true, isListed: true, isAwaited: true},
		"unlisted with no drain": {isAwaited: true},
		"drained and unlisted":   {isDrained: true},
		"retired":                {isListed: true, isRetired: true},
	} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(ShortHandler)
			pair.startCall()
			pair.settle()
			n, m := pair.callee, pair.callee.machine
			entries := []directory.Instance{{Name: "callee", Service: "callee", Address: "127.0.0.1:2"}}
			if test.isListed {
				entries = append(entries, directory.Instance{Name: "caller", Service: "caller", Address: "127.0.0.1:1"})
			}
			snapshot, err := directory.New(entries...)
			require.NoError(t, err)
			owner := m.getPeer("caller")
			n.runCycle(func() {
				m.editMeta().Keys.FormerOwners = []record.FormerOwner{{Instance: "caller", Shards: parseShards(t, "0-1023")}}
				if test.isDrained {
					m.storeDrainState(owner.getLiveChannel(), wire.Drained)
				}
				if test.isRetired {
					m.retireIncarnations(owner)
				}
				m.SetDirectory(snapshot)
			})
			isAccepted, missingOwners := m.CheckSubmission(&Draft{}, &CallRequest{Method: testMethod, IdempotencyKey: "key"}, nil)
			require.Equal(t, !test.isAwaited, isAccepted)
			require.Equal(t, test.isAwaited, len(missingOwners) > 0)
			require.Equal(t, test.isAwaited, slices.Contains(m.listFormerOwnerNames(), "caller"))
			require.Equal(t, test.isAwaited && !test.isListed, m.describeUnlistedFormerOwner() != "")
		})
	}
}
