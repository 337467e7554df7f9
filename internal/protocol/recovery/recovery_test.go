package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const lostIncarnation, newIncarnation, peerIncarnation base.Incarnation = 0x100, 0x200, 0x300

// restoredCopy is a backup of payments-1 without any record. Its only peer is booking-1.
type restoredCopy struct {
	Instance

	snapshot *directory.Snapshot
}

func (c restoredCopy) GetDirectory() *directory.Snapshot         { return c.snapshot }
func (restoredCopy) ListPeerNames() []string                     { return []string{"booking-1"} }
func (restoredCopy) ListChannels(string) []*record.ChannelRecord { return nil }
func (restoredCopy) GetDialError(string) error                   { return nil }
func (restoredCopy) ListCallsInDoubt() []*record.CallRecord      { return nil }
func (restoredCopy) IsCopy() bool                                { return true }
func (restoredCopy) HasFoundOriginal() bool                      { return false }
func (restoredCopy) HasConfirmed(string) bool                    { return false }
func (restoredCopy) ListMissingPeers() []string                  { return []string{"booking-1"} }

func (restoredCopy) ListRecords(base.RecordID) ([]record.CallRecord, []record.RunRecord, base.RecordID) {
	return nil, nil, 0
}

func newRecoveryOfCopy(t *testing.T) *Recovery {
	self := directory.Instance{Name: "payments-1", Service: "payments", Address: "payments-1:7000"}
	snapshot, err := directory.New(self, directory.Instance{Name: "booking-1", Service: "booking", Address: "booking-1:7000"})
	require.NoError(t, err)
	instance := restoredCopy{snapshot: snapshot}
	return New(Options{Self: self, Meta: &record.Meta{Incarnation: lostIncarnation}, Log: new(undo.Log), Instance: instance, Guard: instance})
}

func startCatchUp(t *testing.T) *Recovery {
	r := newRecoveryOfCopy(t)
	r.NoteHello("booking-1", &wire.Hello{Incarnation: peerIncarnation, SeenIncarnation: lostIncarnation})
	cause, err := r.PrepareCatchUp(0)
	require.NoError(t, err)
	r.meta.Incarnation, r.meta.Predecessors = newIncarnation, []base.Incarnation{lostIncarnation}
	r.NoteNewIncarnation(cause)
	r.StartCatchUp()
	r.log.Commit()
	return r
}

func TestCopyIsNotRecoveredUntilPeerHasAnswered(t *testing.T) {
	r := newRecoveryOfCopy(t)
	require.ErrorContains(t, r.CheckPhase(), "booking-1")
	_, err := r.PrepareCatchUp(0)
	require.ErrorIs(t, err, base.ErrNoPeerAnswered)

	require.True(t, r.NoteHello("booking-1", &wire.Hello{}))
	require.False(t, r.NoteHello("booking-1", &wire.Hello{}))
	require.NoError(t, r.CheckPhase())
	cause, err := r.PrepareCatchUp(0)
	require.NoError(t, err)
	require.Contains(t, cause, "the database is a copy")
}

func TestRolledBackPageIsAcceptedAgain(t *testing.T) {
	r, page := startCatchUp(t), &wire.RecordPage{Next: 50}
	r.ReceivePage("booking-1", page, nil)
	require.False(t, r.AcceptsPage("booking-1", page))
	require.Equal(t, &wire.RecordQuery{After: 50}, r.FindScan("booking-1").BuildQuery())
	r.log.Rollback()
	require.True(t, r.AcceptsPage("booking-1", page))
}

func TestReportHasListedEffectAndCountsDeletedCalls(t *testing.T) {
	r := startCatchUp(t)
	report, _ := r.BuildReport(1)
	require.Len(t, report.UnreachablePeers, 1)

	done := wire.RetainedCall{
		ChannelTag: wire.ComputeChannelTag(peerIncarnation, lostIncarnation), Sequence: 3,
		CallID: base.CallID{Epoch: 1, Counter: 7}, State: base.StateDone,
	}
	summary := wire.RecordSummary{CollectedThrough: 5, Channels: []wire.ChannelSummary{{Incarnation: lostIncarnation, LastSent: 3}}}
	r.ReceivePage("booking-1", &wire.RecordPage{Calls: []wire.RetainedCall{done}, Summary: &summary}, nil)
	require.NoError(t, r.CheckPhase())
	report, isFinal := r.BuildReport(1)
	require.True(t, isFinal)
	require.Empty(t, report.UnreachablePeers)
	require.Len(t, report.LostEffects, 1)
	require.Equal(t, done.CallID, report.LostEffects[0].CallID)
	require.Len(t, report.Unaccounted, 1)
	require.EqualValues(t, 2, report.Unaccounted[0].MaxCalls)
}
