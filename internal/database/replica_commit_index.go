package database

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The file with commitIndexSuffix has the log index of a sole voter's latest commit, and a checksum of that. It is written after the log
// is synced and is never synced itself, so it can be behind that log, but is ahead only of a log that was rolled back without the database.
// A replay of such a log would undo the later commits. A clean Close removes the file, since the label then has the index.
const (
	commitIndexSuffix    = "-commit-index"
	commitIndexFileBytes = 16
)

// RecordCommitIndex follows a commit that only this node's log has. It belongs to the task that commits.
func (r *Replica) RecordCommitIndex(index uint64) {
	if r.commitIndexFile == nil {
		file, err := r.files.CreateFile(r.files.path + commitIndexSuffix)
		if err != nil {
			return // The commit is durable, and the next one tries again.
		}
		r.commitIndexFile = file
	}
	content := r.commitIndexBuffer[:]
	binary.LittleEndian.PutUint64(content, index)
	binary.LittleEndian.PutUint64(content[8:], xxhash.Sum64(content[:8]))
	_, _ = r.commitIndexFile.WriteAt(content, 0) // The same.
}

// ReadCommitIndex returns the latest index of RecordCommitIndex that has outlasted a crash, or 0.
func (r *Replica) ReadCommitIndex() (index uint64, _ error) {
	err := r.files.useFile(commitIndexSuffix, func(file base.File) error {
		var content [commitIndexFileBytes]byte
		if _, err := file.ReadAt(content[:], 0); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		if binary.LittleEndian.Uint64(content[8:]) == xxhash.Sum64(content[:8]) {
			index = binary.LittleEndian.Uint64(content[:])
		}
		return nil
	})
	return index, classifyError(err)
}

func (r *Replica) closeCommitIndexFile() {
	if r.commitIndexFile != nil {
		_ = r.commitIndexFile.Close() // It has no write to lose that matters.
		r.commitIndexFile = nil
	}
}
