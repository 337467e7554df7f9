package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
)

func TestRollbackRestoresBacklogCounts(t *testing.T) {
	var log undo.Log
	backlog, stored, added := NewBacklog[string](), NewQueue(1, "payments", "stored"), NewQueue(2, "payments", "added")
	backlog.LoadQueue(stored, 1)
	backlog.RemoveCall(&log, stored)
	backlog.AddCall(&log, added, 5, 0, true)
	backlog.AddCall(&log, added, 6, 0, true)
	require.Equal(t, []*Queue[string]{added}, backlog.ListQueues())
	require.Equal(t, 2, backlog.CountServiceCalls("payments"))
	log.Rollback()
	require.Equal(t, []*Queue[string]{stored}, backlog.ListQueues())
	require.Equal(t, 1, backlog.CountServiceCalls("payments"))
	require.NoError(t, backlog.CheckInvariants())
}

func TestOnlyNewestYoungCallsAreRecent(t *testing.T) {
	backlog, q := NewBacklog[string](), NewQueue(1, "payments", "")
	for id := range base.RecordID(100) {
		backlog.AddCall(&undo.Log{}, q, 101+id, time.Duration(id)*time.Millisecond, true)
	}
	backlog.AddCall(&undo.Log{}, q, 7, time.Second, true)
	require.Equal(t, IDRange{201 - maxRecentCalls, 200}, q.GetRecentCalls(time.Second))
	q.RemoveRecentCalls(150)
	require.Equal(t, IDRange{150, 200}, q.GetRecentCalls(time.Second))
	require.Equal(t, IDRange{191, 200}, q.GetRecentCalls(recentCallAge+90*time.Millisecond))
	require.Zero(t, q.GetRecentCalls(time.Minute))
}

func TestCallsOfShortOutageHavePriority(t *testing.T) {
	backlog, q := NewBacklog[string](), NewQueue(1, "payments", "")
	for id, isReachable := range []bool{true, true, false, false, false, true} {
		backlog.AddCall(&undo.Log{}, q, base.RecordID(id+1), time.Second, isReachable)
	}
	require.Equal(t, IDRange{3, 5}, q.GetOutageCalls(4*time.Second))
	q.RemoveOutageCalls(5)
	require.Equal(t, IDRange{5, 5}, q.GetOutageCalls(4*time.Second))
	q.RemoveOutageCalls(6)
	require.Zero(t, q.GetOutageCalls(4*time.Second))

	backlog.AddCall(&undo.Log{}, q, 7, time.Minute, false)
	require.Zero(t, q.GetOutageCalls(2*time.Minute), "the calls of a long outage are a backlog like any other")
}

func TestCallsBetweenOutagesHaveNoPriority(t *testing.T) {
	backlog, q := NewBacklog[string](), NewQueue(1, "payments", "")
	for id, isReachable := range []bool{false, false, true, true, false, false} {
		backlog.AddCall(&undo.Log{}, q, base.RecordID(id+1), time.Second, isReachable)
	}
	require.Equal(t, IDRange{5, 6}, q.GetOutageCalls(time.Second))
	q.RemoveOutageCalls(7)
	require.Equal(t, IDRange{1, 2}, q.GetOutageCalls(time.Second))
	q.RemoveOutageCalls(3)
	require.Zero(t, q.GetOutageCalls(time.Second))
}
