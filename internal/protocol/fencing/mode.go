package fencing

import (
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/record"
)

// ErrNewDatabase is in the error of a fenced database that was never confirmed, and so has confirmed no commit to a client.
var ErrNewDatabase = errors.New("this database is new")

// GetMode returns how far the instance trusts its database.
func (g *Guard) GetMode() base.Mode {
	switch {
	case g.reason != "":
		return base.ModeFenced
	case g.isVerifying:
		return base.ModeVerifying
	case g.IsCopy():
		return base.ModeQuarantined
	case !g.Meta.Confirmed || !g.IsProved() && !g.IsRecovering:
		return base.ModeUnconfirmed
	}
	return base.ModeActive
}

// IsCopy reports whether the database is not in the file in which it was last trusted. Each replica has a file of its
// own, so of the replicated databases only a backup is a copy.
func (g *Guard) IsCopy() bool {
	if g.IsReplicated {
		return g.isBackup()
	}
	return g.Meta.FileIdentity != g.FileIdentity
}

func (g *Guard) isBackup() bool { return g.Meta.FileIdentity == record.BackupFileIdentity }

// CheckActive returns an error that explains any mode but ModeActive.
func (g *Guard) CheckActive() error {
	switch mode, name := g.GetMode(), g.Self.Name; mode {
	case base.ModeActive:
		return nil
	case base.ModeFenced:
		if !g.Meta.Confirmed {
			return base.Errorf(base.CodeFenced, "instance %s has run before, but %w: %s. Start the instance with its disks, or restore a backup; "+
				"only if neither exists, run \"callkernel recover\" on this database", name, ErrNewDatabase, g.reason)
		}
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
		if len(g.ListMissingPeers()) == 0 {
			return base.Errorf(base.CodeFenced, "the database of instance %s waits for no peer, and has yet to commit its confirmation", name)
		}
		return base.Errorf(base.CodeFenced, "the only copy of instance %s has no restart proof, and %s must still confirm that it was not "+
			"rolled back. Start those peers, or run \"callkernel confirm %[1]s\" if you know that it was not", name, base.DescribePeers(g.ListMissingPeers()))
	default:
		return base.Errorf(base.CodeFenced, "instance %s is %s", name, mode)
	}
}
