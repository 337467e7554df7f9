package fencing

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
	"github.com/gulmarfreight/callkernel/internal/protocol/undo"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

const (
	ownIncarnation base.Incarnation = 7
	ownEpoch       base.Epoch       = 9
)

// newGuard returns the guard of an instance with peerCount peers, in the file "file".
func newGuard(t *testing.T, meta record.Meta, peerCount int, isReplicated bool) *Guard {
	meta.Incarnation = ownIncarnation
	g := New(Options{
		Self: directory.Instance{Name: "self", Service: "self"}, Meta: &meta, Log: new(undo.Log), FileIdentity: "file", Epoch: ownEpoch,
		Limits: base.NewDefaultLimits(), IsReplicated: isReplicated,
	})
	names := []string{"self"}
	for index := range peerCount {
		names = append(names, fmt.Sprint("peer-", index))
	}
	g.SetDirectory(buildSnapshot(t, names...), 1)
	t.Cleanup(func() { require.NoError(t, g.CheckInvariants()) })
	return g
}

// buildSnapshot lists names, each in the service that precedes its hyphen.
func buildSnapshot(t *testing.T, names ...string) *directory.Snapshot {
	var instances []directory.Instance
	for _, name := range names {
		service, _, _ := strings.Cut(name, "-")
		instances = append(instances, directory.Instance{Name: name, Service: service, Address: name + ":1"})
	}
	snapshot, err := directory.New(instances...)
	require.NoError(t, err)
	return snapshot
}

func confirmAll(g *Guard, epoch base.Epoch, names ...string) {
	for _, name := range names {
		g.NoteHello(Evidence{Hello: &wire.Hello{From: name, SeenPosition: base.Position{Epoch: epoch}}})
	}
}

func failAll(g *Guard, names ...string) {
	for _, name := range names {
		g.NoteConnectionFailure(name, false)
	}
}

func TestVerificationEndsWithLastAnswerOrTimeout(t *testing.T) {
	for _, timesOut := range []bool{false, true} {
		g := newGuard(t, record.Meta{FileIdentity: "file", Confirmed: true}, 5, false)
		asked := g.StartVerification([]string{"recent"}).Connect
		require.Len(t, asked, 4)
		confirmAll(g, 0, asked[1:]...)
		g.Advance()
		require.Equal(t, base.ModeVerifying, g.GetMode())
		if timesOut {
			g.HandleTimeout()
		} else {
			failAll(g, asked[0])
		}
		g.Advance()
		require.Equal(t, base.ModeActive, g.GetMode())
	}
}

func TestCopyNeedsEveryPeerToConfirmAndStoreItsEpoch(t *testing.T) {
	g := newGuard(t, record.Meta{FileIdentity: "other", Confirmed: true}, 2, false)
	g.StartVerification(nil)
	g.HandleTimeout()
	confirmAll(g, 0, "peer-0", "peer-1")
	g.NoteConnectionFailure("self", true)
	require.Equal(t, Step{Missing: []string{"self"}}, g.Advance())
	require.ErrorContains(t, g.CheckActive(), "another process")

	g.NoteOwnAddress()
	g.Log.Commit()
	require.True(t, g.Advance().RepeatHellos)
	g.Log.Rollback()
	require.False(t, g.IsClaimPending("peer-0"))
	require.True(t, g.Advance().RepeatHellos)
	require.True(t, g.IsAwaitingClaim())
	confirmAll(g, ownEpoch, "peer-0")
	require.Equal(t, Step{Missing: []string{"peer-1"}}, g.Advance())
	confirmAll(g, ownEpoch, "peer-1")
	require.True(t, g.Advance().Trust)
}

func TestRollbackUndoesVerdictAndRetirementButNotFence(t *testing.T) {
	g := newGuard(t, record.Meta{FileIdentity: "other", Confirmed: true}, 2, false)
	failAll(g, "self", "peer-1")
	confirmAll(g, 0, "peer-0")
	g.NoteRetirement("peer-1")
	require.Empty(t, g.ListMissingPeers())
	g.Fence("proof")
	g.Log.Rollback()
	require.Equal(t, []string{"peer-0", "peer-1"}, g.ListMissingPeers())
	require.Equal(t, base.ModeFenced, g.GetMode())
}

func TestReplicatedDatabaseIsActiveAtOnceUnlessItIsBackup(t *testing.T) {
	g := newGuard(t, record.Meta{FileIdentity: "other", Confirmed: true}, 5, true)
	require.Equal(t, Step{Connect: []string{"recent"}}, g.StartVerification([]string{"recent"}))
	require.Equal(t, base.ModeActive, g.GetMode())
	require.Empty(t, g.ListLaggingWitnesses())
	require.NotEmpty(t, g.FindFenceReason(Evidence{Hello: &wire.Hello{SeenIncarnation: ownIncarnation}, LacksSeenPosition: true}))
	require.True(t, newGuard(t, record.Meta{FileIdentity: record.BackupFileIdentity}, 5, true).IsCopy())
}

func TestWitnessLagsUntilItAcknowledgesLatestWork(t *testing.T) {
	g := newGuard(t, record.Meta{}, 1, false)
	g.NoteWork(5)
	g.NoteReportAck("peer-0", 4)
	require.Equal(t, []string{"peer-0"}, g.ListLaggingWitnesses())
	g.NoteReportAck("peer-0", 5)
	require.Empty(t, g.ListLaggingWitnesses())
}

func TestFindFenceReason(t *testing.T) {
	known := record.ChannelRecord{Incarnation: 20}
	for _, testCase := range []struct {
		hello    wire.Hello
		expected string
	}{
		{wire.Hello{}, ""},
		{wire.Hello{SeenIncarnation: 3}, ""},
		{wire.Hello{SeenIncarnation: 4, SeenDrain: wire.Drained}, ""},
		{wire.Hello{SeenIncarnation: 4}, "knows the instance by incarnation"},
		{wire.Hello{SeenIncarnation: 5, SeenPosition: base.Position{Commit: 50}}, ""},
		{wire.Hello{SeenIncarnation: 5, SeenPosition: base.Position{Commit: 51}}, "knows the instance by incarnation"},
		{wire.Hello{Retired: []base.Incarnation{ownIncarnation}}, "has retired"},
		{wire.Hello{Incarnation: 21, Predecessors: []base.Incarnation{20}}, "has lost its own database"},
	} {
		removed := []record.RemovedIncarnation{{Incarnation: 5, LastCommit: 50}}
		g := newGuard(t, record.Meta{FileIdentity: "other", Predecessors: []base.Incarnation{3}, RemovedIncarnations: removed}, 1, false)
		fenceReason := g.FindFenceReason(Evidence{Hello: &testCase.hello, Channel: known})
		require.Equal(t, testCase.expected == "", fenceReason == "", "%+v", testCase.hello)
		require.Contains(t, fenceReason, testCase.expected)
	}
}

func TestNewDatabaseWaitsForNoPeerAndIsFencedOnlyIfRestored(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		g := newGuard(t, record.Meta{FileIdentity: "file"}, 40, false)
		g.IsRestored = isRestored
		asked := g.StartVerification(nil).Connect
		require.Equal(t, g.witnesses, asked)
		failAll(g, asked...)
		step := g.Advance()
		require.Equal(t, !isRestored, step.Trust)
		require.Equal(t, isRestored, step.FenceReason != "")
	}
}

func TestUnprovedDatabaseWaitsForItsPeersOrADeclaration(t *testing.T) {
	for name, endWait := range map[string]func(*Guard){
		"answer":      func(g *Guard) { confirmAll(g, 0, "peer-1") },
		"retirement":  func(g *Guard) { g.NoteRetirement("peer-1") },
		"declaration": (*Guard).DeclareCurrent,
	} {
		g := newGuard(t, record.Meta{FileIdentity: "file", Confirmed: true}, 2, false)
		g.RequireConfirmations([]string{"peer-0", "peer-1"})
		g.StartVerification(nil)
		confirmAll(g, 0, "peer-0")
		g.HandleTimeout()
		require.Equal(t, Step{Missing: []string{"peer-1"}}, g.Advance())
		require.ErrorContains(t, g.CheckActive(), `run "callkernel confirm self"`)
		endWait(g)
		g.Advance()
		require.NoError(t, g.CheckActive(), name)
	}
}
