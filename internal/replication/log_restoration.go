package replication

import (
	"errors"

	"github.com/gulmarfreight/callkernel/internal/system"
)

// restorableFile is a base.LogFile that notices its deletion, and stays readable afterwards.
type restorableFile interface {
	// RestorePath copies the content to its path, unless it still has that.
	RestorePath() error
}

// restoreLogFiles follows a write that has failed with writeErr, and returns nil if that is worth repeating. A log file that was deleted,
// moved or replaced is written again from its open descriptor, so no commit is lost. It belongs to the task that flushes.
//
// It leaves a directory alone whose lock file is gone too, since another process can have begun a log there.
func (n *Node) restoreLogFiles(writeErr error) error {
	if !errors.Is(writeErr, system.ErrFileReplaced) || n.log.lockPresence.CheckFiles() != nil {
		return writeErr
	}
	if err := n.removeLogIdentity(); err != nil { // The new file has another identity.
		return err
	}
	for index := range n.log.files {
		file, isRestorable := n.log.files[index].LogFile.(restorableFile)
		if !isRestorable {
			return writeErr
		}
		if err := file.RestorePath(); err != nil {
			return err
		}
	}
	n.options.Logger.Warn("a file of the replication log was deleted, moved or replaced, and has been written again", "error", writeErr)
	return n.checkLogIdentity()
}
