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

// storedDatabase is a database of payments-1 with records, after it has taken newIncarnation.
type storedDatabase struct {
	restoredCopy

	meta     record.Meta
	channels []*record.ChannelRecord
	calls    []record.CallRecord
	runs     []record.RunRecord
}

// newStoredDatabase has a channel of lostIncarnation to booking-1, which has carried one call in each direction.
func newStoredDatabase(t *testing.T, fileIdentity string) *storedDatabase {
	snapshot, err := directory.New(
		directory.Instance{Name: "payments-1", Service: "payments", Address: "payments-1:7000"},
		directory.Instance{Name: "payments-2", Service: "payments", Address: "payments-2:7000"},
		directory.Instance{Name: "booking-1", Service: "booking", Address: "booking-1:7000"})
	require.NoError(t, err)
	d := &storedDatabase{
		restoredCopy: restoredCopy{snapshot: snapshot},
		meta:         record.Meta{Incarnation: newIncarnation, Predecessors: []base.Incarnation{lostIncarnation}, FileIdentity: fileIdentity},
		channels: []*record.ChannelRecord{{
			ID: 1, Peer: "booking-1", Incarnation: peerIncarnation, Predecessor: lostIncarnation, Retired: true,
			LastSequence: 1, Received: record.SequenceSet{Watermark: 1},
		}},
	}
	d.meta.RecoveryCause = "it has lost commits"
	d.meta.MarkRecoveryUnfinished(d.meta.RecoveryCause)
	return d
}

func (d *storedDatabase) ListPeerNames() (names []string) {
	for _, ch := range d.channels {
		names = append(names, ch.Peer)
	}
	return names
}

func (d *storedDatabase) ListChannels(peer string) (channels []*record.ChannelRecord) {
	for _, ch := range d.channels {
		if ch.Peer == peer {
			channels = append(channels, ch)
		}
	}
	return channels
}

func (d *storedDatabase) GetChannel(id record.ChannelID) *record.ChannelRecord {
	return d.channels[id-1]
}
func (d *storedDatabase) GetPeerName(id record.ChannelID) string { return d.channels[id-1].Peer }
func (*storedDatabase) HasConfirmed(string) bool                 { return true }

func (*storedDatabase) ContainsPosition(base.Position) (contains, ok bool) { return true, true }

func (*storedDatabase) ReadCall(base.CallID) (record.CallRecord, error) {
	return record.CallRecord{}, nil
}

func (d *storedDatabase) ListCallsInDoubt() (calls []*record.CallRecord) {
	for index := range d.calls {
		calls = append(calls, &d.calls[index])
	}
	return calls
}

func (*storedDatabase) ComputeResponseDigest(run *record.RunRecord) uint64 {
	return wire.ComputeResponseDigest(run.Response.Data)
}

func (d *storedDatabase) ListRecords(base.RecordID) ([]record.CallRecord, []record.RunRecord, base.RecordID) {
	return d.calls, d.runs, 0
}

func (d *storedDatabase) newRecovery() *Recovery {
	self, _ := d.snapshot.GetInstance("payments-1")
	return New(Options{Self: self, Meta: &d.meta, Log: new(undo.Log), Instance: d, Guard: d})
}

// recoverFromPage runs a recovery in which page is the only one of booking-1, and payments-2 has no record.
func (d *storedDatabase) recoverFromPage(t *testing.T, page wire.RecordPage) (base.RecoveryReport, []CallRisk) {
	r := d.newRecovery()
	r.NoteHello("booking-1", &wire.Hello{Incarnation: peerIncarnation})
	r.NoteHello("payments-2", &wire.Hello{})
	_, err := r.PrepareCatchUp(0)
	require.NoError(t, err)
	r.StartCatchUp()
	if page.Summary == nil {
		page.Summary = &wire.RecordSummary{}
	}
	r.ReceivePage("booking-1", &page, func(*wire.LateResult) {})
	r.ReceivePage("payments-2", &wire.RecordPage{Summary: &wire.RecordSummary{}}, nil)
	report, isFinal := r.BuildReport(1)
	require.True(t, isFinal)
	return report, r.AssessRisks(1)
}

// summaryAfterDeletion is that of a peer which has deleted the one call of each direction.
var summaryAfterDeletion = wire.RecordSummary{
	CollectedThrough: 5, Channels: []wire.ChannelSummary{{Incarnation: lostIncarnation, LastSent: 1, LastReceived: 1}},
}

func TestUnacknowledgedCallOfForcedReplicaDoesNotAccountForDeletedRun(t *testing.T) {
	listedRun := wire.LateResult{ChannelTag: wire.ComputeChannelTag(lostIncarnation, peerIncarnation), Status: wire.Status{Sequence: 1}}
	for name, test := range map[string]struct {
		fileIdentity  string
		listedRuns    []wire.LateResult
		expectedCount int
		expectedRisk  record.Risk
	}{
		"deleted run": {record.ForcedFileIdentity, nil, 1, record.RiskOfDuplicate},
		"listed run":  {record.ForcedFileIdentity, []wire.LateResult{listedRun}, 0, record.NoRisk},
		"backup":      {record.BackupFileIdentity, nil, 0, record.NoRisk},
		"rollback":    {record.GroupIdentityPrefix + "1", nil, 0, record.NoRisk},
	} {
		t.Run(name, func(t *testing.T) {
			d := newStoredDatabase(t, test.fileIdentity)
			d.calls = []record.CallRecord{{
				ID: base.CallID{Epoch: 1, Counter: 7}, Method: base.MethodName{Service: "booking", Name: "notify"},
				State: base.StateInDoubt, Inherited: true, Channel: 1, Sequence: 1,
			}}
			report, risks := d.recoverFromPage(t, wire.RecordPage{Runs: test.listedRuns, Summary: &summaryAfterDeletion})
			require.Len(t, report.Unaccounted, test.expectedCount)
			require.Equal(t, []CallRisk{{7, test.expectedRisk}}, risks)
		})
	}
}

func newUnacknowledgedRun() record.RunRecord {
	return record.RunRecord{ID: 40, Channel: 1, Sequence: 1, State: base.StateDone, Inherited: true, Response: record.Payload{Data: []byte("local")}}
}

func TestUnacknowledgedRunOfForcedReplicaDoesNotAccountForDeletedCall(t *testing.T) {
	d := newStoredDatabase(t, record.ForcedFileIdentity)
	d.runs = []record.RunRecord{newUnacknowledgedRun()}
	report, _ := d.recoverFromPage(t, wire.RecordPage{Summary: &summaryAfterDeletion})
	require.Len(t, report.Unaccounted, 1)
}

func TestCallWithResponseOfAnotherRunIsLostAndExtraEffect(t *testing.T) {
	localDigest, otherDigest := wire.ComputeResponseDigest([]byte("local")), wire.ComputeResponseDigest([]byte("other"))
	for name, test := range map[string]struct {
		runID         base.RecordID
		digests       []uint64
		expectedCount int
	}{
		"same run":                        {40, []uint64{localDigest}, 0},
		"same id and other response":      {40, []uint64{otherDigest}, 1},
		"other id and same response":      {41, []uint64{localDigest}, 0},
		"same id from an earlier release": {40, nil, 0},
		"other id and purged response":    {41, []uint64{0}, 1},
		"resolved by an operator":         {0, []uint64{otherDigest}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			d := newStoredDatabase(t, record.ForcedFileIdentity)
			d.runs = []record.RunRecord{newUnacknowledgedRun()}
			done := wire.RetainedCall{
				ChannelTag: wire.ComputeChannelTag(peerIncarnation, lostIncarnation), Sequence: 1,
				CallID: base.CallID{Epoch: 1, Counter: 7}, State: base.StateDone, RunID: test.runID,
			}
			report, _ := d.recoverFromPage(t,
				wire.RecordPage{Calls: []wire.RetainedCall{done}, ResponseDigests: test.digests, Summary: &summaryAfterDeletion})
			require.Len(t, report.LostEffects, test.expectedCount)
			require.Equal(t, report.LostEffects, report.ExtraEffects)
			require.Empty(t, report.Unaccounted)
		})
	}
}
