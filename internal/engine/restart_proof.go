package engine

import (
	"errors"
	"path/filepath"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The restart proof of a single copy or a sole voter holds its latest released position: the epoch as the pending checksum, and
// the commit as the synced one. A database that contains this position has lost nothing that a peer or a client has seen.

// openRestartProof returns protocol.Options.ProvedPosition. A leader among several voters needs no proof, but stores one,
// since it can become the sole voter while it runs.
func (e *Engine) openRestartProof() *base.Position {
	position := e.loadRestartProof()
	if !e.needsRestartProof() {
		return nil
	}
	return &position
}

func (e *Engine) needsRestartProof() bool { return !e.isReplicated() || e.leadership.IsSoleVoter }

// loadRestartProof returns the zero position, which no database contains, if there is no proof.
func (e *Engine) loadRestartProof() base.Position {
	open := e.options.Environment.OpenRestartProof
	if open == nil {
		return base.Position{}
	}
	proof, err := open("instance "+e.options.Self.Name, filepath.Dir(e.options.Path)) // No node has that name.
	if err != nil {
		if e.needsRestartProof() && !errors.Is(err, errors.ErrUnsupported) {
			e.options.Logger.Warn("the instance has no restart proof, so each start waits for its peers", "error", err)
		}
		return base.Position{}
	}
	e.restartProof = proof
	commit, epoch := proof.LoadChecksums()
	return base.Position{Epoch: base.Epoch(epoch), Commit: base.RecordID(commit)}
}

// storeRestartProof follows a commit and precedes its outputs. The epoch comes first, since it also contains every earlier commit.
func (e *Engine) storeRestartProof() {
	if e.restartProof == nil {
		return
	}
	if position, isProved := e.machine.GetProvedPosition(); isProved {
		e.restartProof.StorePendingChecksum(uint64(position.Epoch))
		e.restartProof.StoreSyncedChecksum(uint64(position.Commit))
	}
}
