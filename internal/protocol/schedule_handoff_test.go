package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/protocol/schedule"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// hostWithoutDials leaves every dial pending.
type hostWithoutDials struct{ *testNode }

func (hostWithoutDials) Dial(string, string) {}

// A rollback removes the cursors of a report, so that report must not complete the claim when the last peer answers.
func TestRolledBackShardReportRepeatsNoTick(t *testing.T) {
	pair := newTestPair(ShortHandler)
	n, m := pair.callee, pair.callee.machine
	m.host = hostWithoutDials{n}
	ticks, err := schedule.ParseTicks("* * * * * *", time.UTC)
	require.NoError(t, err)
	var firedTicks []int64
	require.NoError(t, m.RegisterSchedule(&Schedule{
		Definition: schedule.Definition{Name: "audit", Ticks: ticks, Missed: schedule.FireAllMissed, Overlap: schedule.AllowOverlap},
		FillRequest: func(request *CallRequest, tick time.Time) error {
			request.Method, firedTicks = testMethod, append(firedTicks, tick.Unix())
			return nil
		},
	}))
	snapshot, err := directory.New(
		directory.Instance{Name: "callee", Service: "callee", Address: "127.0.0.1:2"},
		directory.Instance{Name: "previous-owner", Service: "callee", Address: "127.0.0.1:3"},
		directory.Instance{Name: "slow-peer", Service: "callee", Address: "127.0.0.1:4"},
	)
	require.NoError(t, err)
	n.runCycle(func() {
		m.editMeta().Shards = record.ShardState{IsTracked: true}
		m.SetDirectory(snapshot)
	})
	listCursors := func(through time.Duration) []wire.ScheduleCursor {
		return []wire.ScheduleCursor{{Name: "audit", Fingerprint: ticks.GetFingerprint(), Through: base.WallTime(through)}}
	}
	receiveReport := func(name string, cursors []wire.ScheduleCursor) {
		query := m.handoff.Advance(m.getShardState(), m.getAssignedShards(), handoffEnvironment{m}, m.now.Monotonic).Query
		m.receiveShardReport(&session{peer: m.getPeer(name)}, &wire.ShardReport{Nonce: query.Nonce, Schedules: cursors})
	}
	advanceTime := func(duration time.Duration) {
		pair.now = base.Instant{Wall: pair.now.Wall.Add(duration), Monotonic: pair.now.Monotonic + duration}
		n.runCycle(func() {})
	}
	advanceTime(10 * time.Second)

	// The previous owner has fired the ticks through second 9. The slow peer has an older cursor.
	n.runFailingCycle(func() { receiveReport("previous-owner", listCursors(9*time.Second)) })
	n.runCycle(func() { receiveReport("slow-peer", listCursors(8*time.Second)) })
	advanceTime(time.Second)
	require.Empty(t, firedTicks)

	n.runCycle(func() { receiveReport("previous-owner", listCursors(9*time.Second)) })
	advanceTime(time.Second)
	require.Equal(t, []int64{10, 11, 12}, firedTicks)
	require.NoError(t, pair.violation)
}
