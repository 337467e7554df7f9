package groups

import (
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/replication"
)

// instance is a database, and the history of its changes.
type instance struct {
	name string
	// home forms the group. If the run is pinned, it alone runs the instance.
	home      string
	placement replication.Placement

	// attempts maps the checksum of each proposed state to its change.
	attempts map[uint64]*attempt
	// states has the checksum of each state that a database has reached.
	states map[stateKey]uint64
	// visibleSequences has, for each lineage, the latest commit that a client has seen.
	visibleSequences map[uint64]uint64
	// lineage is that of the latest successful commit, and lastSequence its number.
	lineage, lastSequence uint64
	// forcedCount is the number of new lineages that an operator has allowed, and mayLoseCommits says that a majority
	// of the replicas was lost.
	forcedCount    int
	mayLoseCommits bool
	commitCount    int
}

type stateKey struct{ lineage, sequence uint64 }

type attempt struct {
	stateKey
	checksum             uint64
	isWritten, isRefused bool
}

func (i *instance) getCreation(h *host) replication.Creation {
	if _, hasDatabase := h.disk.TakeSnapshot()[i.name]; hasDatabase && h.run.isUpgrade && i.commitCount == 0 {
		return replication.AdoptDatabase
	}
	if i.commitCount > 0 { // The service's record has the instance.
		return replication.JoinGroup
	}
	return replication.CreateEmpty
}

func (i *instance) proposeChange(lineage uint64, result []byte) *attempt {
	proposed := &attempt{stateKey: stateKey{lineage, getSequence(result)}, checksum: xxhash.Sum64(result)}
	i.attempts[proposed.checksum] = proposed
	return proposed
}

// recordWrite checks that a database reaches only committed states, of which each lineage has one per number.
func (i *instance) recordWrite(checksum uint64) error {
	written := i.attempts[checksum]
	if written.isRefused {
		return fmt.Errorf("commit %d is applied, but Commit has reported that it was not committed", written.sequence)
	}
	written.isWritten = true
	if known, isKnown := i.states[written.stateKey]; isKnown && known != checksum {
		return fmt.Errorf("commit %d has two values", written.sequence)
	}
	i.states[written.stateKey] = checksum
	return nil
}

func (a *attempt) recordRefusal() error {
	if a.isRefused = true; a.isWritten {
		return fmt.Errorf("commit %d is reported as not committed, but was applied", a.sequence)
	}
	return nil
}

func (i *instance) recordCommit(committed *attempt) error {
	if _, isKnown := i.visibleSequences[committed.lineage]; !isKnown {
		if i.commitCount > 0 {
			if i.forcedCount--; i.forcedCount < 0 {
				return errors.New("a second group has formed")
			}
			if committed.sequence <= i.lastSequence && !i.mayLoseCommits {
				return fmt.Errorf("the best replica continues with commit %d, but commit %d was confirmed", committed.sequence, i.lastSequence)
			}
		}
		i.visibleSequences[committed.lineage], i.lineage, i.lastSequence = 0, committed.lineage, 0
	}
	if committed.lineage == i.lineage {
		i.lastSequence = max(i.lastSequence, committed.sequence)
	}
	i.commitCount++
	return i.recordWrite(committed.checksum)
}

func (i *instance) recordVisible(committed *attempt) {
	i.visibleSequences[committed.lineage] = max(i.visibleSequences[committed.lineage], committed.sequence)
}

func (i *instance) checkRead(lineage, checksum, sequence, expected uint64) error {
	if sequence < expected {
		return fmt.Errorf("a confirmed read sees commit %d, but commit %d was visible before it began", sequence, expected)
	}
	if known, isKnown := i.states[stateKey{lineage, sequence}]; isKnown && known != checksum {
		return fmt.Errorf("a confirmed read sees another value of commit %d", sequence)
	}
	return nil
}
