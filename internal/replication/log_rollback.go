package replication

import (
	"errors"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// commitRecorder is a Database that remembers the latest commit of a sole voter, independently of the log.
type commitRecorder interface {
	RecordCommitIndex(index uint64)
	// ReadCommitIndex returns 0 if no index is recorded.
	ReadCommitIndex() (uint64, error)
}

// prepareOpen returns the function that opens the database, and needs no mutex. That refuses the database of a sole voter if the log lacks
// one of its commits. With other voters, the confirmation handles such a rollback.
func (g *group) prepareOpen() func() (Database, error) {
	storage, durable, isSoleVoter, lastChangeIndex := g.node.options.Storage, g.Durable, g.isSolelyHeld(), g.changeIndex
	for _, entry := range g.log.entries[g.commitIndex-g.log.base.Index:] { // The entries of elections must not make up for lost ones.
		if completesChange(entry) {
			lastChangeIndex = entry.GetIndex()
		}
	}
	return func() (Database, error) {
		opened, err := storage.Open(g.instance, durable)
		recorder, isRecorder := opened.(commitRecorder)
		if err != nil || !isRecorder || !isSoleVoter {
			return opened, err
		}
		index, err := recorder.ReadCommitIndex()
		if err == nil && index <= lastChangeIndex {
			return opened, nil
		}
		if err == nil {
			err = base.Errorf(base.CodeCorrupt, "the database of instance %s has committed entry %d, but the last change in the replication log is "+
				`entry %d, so the log was rolled back. Put the later log back, or stop the node and run "callkernel adopt" to keep the commits `+
				"that the database has", g.instance, index, lastChangeIndex)
		}
		return nil, errors.Join(err, opened.Close())
	}
}
