package fencing

import (
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// GetMode returns how far the instance trusts its database.
func (g *Guard) GetMode() base.Mode {
	switch {
	case g.reason != "":
		return base.ModeFenced
	case g.isVerifying:
		return base.ModeVerifying
	case g.IsCopy():
		return base.ModeQuarantined
	case !g.Meta.Confirmed:
		return base.ModeUnconfirmed
	}
	return base.ModeActive
}

// IsCopy reports whether the database is not in the file in which it was last trusted. Each replica has a file of its
// own, so of the replicated databases only a backup is a copy.
func (g *Guard) IsCopy() bool {
	if g.IsReplicated {
		return g.Meta.FileIdentity == record.BackupFileIdentity
	}
	return g.Meta.FileIdentity != g.FileIdentity
}

// CheckActive returns an error that explains any mode but ModeActive.
func (g *Guard) CheckActive() error {
	switch mode, name := g.GetMode(), g.Self.Name; mode {
	case base.ModeActive:
		return nil
	case base.ModeFenced:
		return base.Errorf(base.CodeFenced, "the database of instance %s has lost commits: %s. "+
			"Start the instance on its current database if that still exists; otherwise run \"callkernel recover\" on this one",
			name, g.reason)
	case base.ModeQuarantined:
		if g.getPeer(name).hasResponded() && g.NeedsAnswer(name) {
			return base.Errorf(base.CodeFenced, "the database of instance %s is a copy, and another process of that name runs at %s",
				name, g.Self.Address)
		}
		return base.Errorf(base.CodeFenced, "the database of instance %s is a copy, and %s must still confirm that it lost nothing. "+
			"It then resumes; run \"callkernel retire\" for a peer that is gone for good", name, base.DescribePeers(g.ListMissingPeers()))
	case base.ModeUnconfirmed:
		return base.Errorf(base.CodeFenced, "the database of instance %s is new, so it sends and accepts no call until one of its witnesses answers: %s. "+
			"Any other peer can answer instead, so start one", name, base.DescribePeers(g.ListMissingPeers()))
	default:
		return base.Errorf(base.CodeFenced, "instance %s is %s", name, mode)
	}
}
