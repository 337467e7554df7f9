package fencing

import (
	"fmt"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// Evidence is a peer's Hello, with the local facts that decide what it proves.
type Evidence struct {
	Hello *wire.Hello
	// Channel is the live channel to the peer, or zero.
	Channel record.ChannelRecord
	// IsUnknown says that the database has no channel to the peer, not even a retired one.
	IsUnknown bool
	// LacksSeenPosition says that Hello.SeenPosition is not in the local history.
	LacksSeenPosition bool
}

// FindFenceReason returns how evidence proves that the database has lost commits, or "". The peer is the subject of the text.
func (g *Guard) FindFenceReason(evidence Evidence) string {
	switch hello, own := evidence.Hello, g.Meta.Incarnation; {
	case slices.Contains(hello.Retired, own):
		return fmt.Sprintf("has retired its incarnation %s", own)
	case hello.SeenIncarnation == own && evidence.LacksSeenPosition:
		return DescribeLostPosition(hello.SeenPosition)
	case hello.SeenIncarnation != own && !g.maySucceed(hello) && !g.hasFenceFor(hello.SeenIncarnation):
		return g.describeOtherIncarnation(hello.SeenIncarnation)
	case !g.canConfirm(evidence) && slices.Contains(hello.Predecessors, evidence.Channel.Incarnation):
		return "has lost its own database since this copy was made, and so cannot confirm it"
	case g.isBackup() && hello.Claim:
		return "runs on a copy too, and so cannot confirm this backup"
	case g.isBackup() && evidence.IsUnknown && len(hello.Predecessors) > 0:
		return "has lost a database that may have met this instance after the backup, and so cannot confirm it"
	}
	return ""
}

// DescribeLostPosition returns the fence reason from a peer that has seen a position which the database lacks.
func DescribeLostPosition(seen base.Position) string {
	return fmt.Sprintf("has seen position %s, which this database does not contain", seen)
}

// maySucceed reports whether the database may take the place of the incarnation that the sender of hello knows.
func (g *Guard) maySucceed(hello *wire.Hello) bool {
	return hello.SeenIncarnation == 0 || hello.SeenDrain != wire.NotDrained || slices.Contains(g.Meta.Predecessors, hello.SeenIncarnation) ||
		g.PrecedesRemoval(hello)
}

// PrecedesRemoval reports whether the sender of hello knows a removed incarnation of this instance, and none of its commits after the
// removal. Such a commit would show that the removed database was listed again, and may have new rows.
func (g *Guard) PrecedesRemoval(hello *wire.Hello) bool {
	return slices.ContainsFunc(g.Meta.RemovedIncarnations, func(removed record.RemovedIncarnation) bool {
		return removed.Incarnation == hello.SeenIncarnation && hello.SeenPosition.Commit <= removed.LastCommit
	})
}

// canConfirm returns false for a peer that lacks the database which would have seen the lost commits of a copy.
func (g *Guard) canConfirm(evidence Evidence) bool {
	known := evidence.Channel
	return !g.IsCopy() || known.Incarnation == 0 || known.Incarnation == evidence.Hello.Incarnation || known.Drain != wire.NotDrained
}

// NoteHello records the verdict of evidence. Any fence reason must have been applied. It reports whether the database is still trusted.
func (g *Guard) NoteHello(evidence Evidence) (isTrusted bool) {
	p := g.getPeer(evidence.Hello.From)
	p.hasSentHello = true
	isTrusted = g.reason == "" && !g.Meta.HasLostCommits()
	if isTrusted && g.canConfirm(evidence) {
		p.verdict.Set(g.Log, confirmed)
		p.isRetired.Set(g.Log, false)
	} else {
		p.verdict.Set(g.Log, notConfirmed)
	}
	p.hasStoredEpoch = p.hasStoredEpoch || evidence.Hello.SeenPosition.Epoch == g.Epoch
	return isTrusted
}
