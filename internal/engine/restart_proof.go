package engine

import (
	"errors"
	"path/filepath"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The restart proof of a single copy or a sole voter holds its latest released position: the epoch as the pending checksum, and
// the commit as the synced one. A database that contains this position has lost nothing that a peer or a client has seen.

// openRestartProof returns protocol.Options.ProvedPosition, and precedes the first commit of e.epoch. A leader among
// several voters needs no proof, but stores one, since it can become the sole voter while it runs.
func (e *Engine) openRestartProof(latestEpoch base.Epoch) *base.Position {
	position, err := e.loadRestartProof()
	if e.isReplicated() && !e.leadership.IsSoleVoter {
		return nil
	}
	isLocal := false
	if err == nil {
		isLocal, err = e.extendLocalEpochs(position.Epoch, latestEpoch)
	}
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		e.options.Logger.Warn("the instance has no restart proof, so each start waits for its peers", "error", err)
	}
	if !isLocal {
		return &base.Position{}
	}
	return &position
}

func (e *Engine) openProofFile(prefix string) (base.RestartProof, error) {
	open := e.options.Environment.OpenRestartProof
	if open == nil {
		return nil, errors.ErrUnsupported
	}
	return open(prefix+" "+e.options.Self.Name, filepath.Dir(e.options.Path)) // No node has that name.
}

func (e *Engine) loadRestartProof() (base.Position, error) {
	proof, err := e.openProofFile("instance")
	if err != nil {
		return base.Position{}, err
	}
	e.restartProof = proof
	commit, epoch := proof.LoadChecksums()
	return base.Position{Epoch: base.Epoch(epoch), Commit: base.RecordID(commit)}, nil
}

// extendLocalEpochs reports whether this host began every epoch from provedEpoch to latestEpoch, and if so records e.epoch as
// the next. Otherwise another host may have released commits that the database lacks. The record keeps latestEpoch too,
// because the process can exit before e.epoch commits.
func (e *Engine) extendLocalEpochs(provedEpoch, latestEpoch base.Epoch) (isLocal bool, err error) {
	epochs, err := e.openProofFile("epochs")
	if err != nil {
		return false, err
	}
	committed, begun := epochs.LoadChecksums()
	isLocal = latestEpoch == provedEpoch || latestEpoch == base.Epoch(committed) || latestEpoch == base.Epoch(begun)
	if isLocal {
		epochs.StoreSyncedChecksum(uint64(latestEpoch))
		epochs.StorePendingChecksum(uint64(e.epoch))
	}
	return isLocal, epochs.Close()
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
