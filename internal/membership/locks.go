package membership

import (
	"path/filepath"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/directory"
)

const locksFileName = "locks"

// StoredLocks is the content of the file in which a node keeps the locks that it has accepted.
type StoredLocks struct {
	// Services holds a lock for each service name.
	Services map[string]AcceptedLock `json:"services"`
	// AwaitsFirstLock says that the node has taken part in the creation of its service, and has had no lock of it.
	AwaitsFirstLock bool `json:"awaits_first_lock,omitempty"`
}

// AcceptedLock is the merge of the locks that a node has read of one service.
type AcceptedLock struct {
	Lock *directory.Lock `json:"lock"`
	// IsInUse says that the node has met another service with the id of Lock.
	IsInUse bool `json:"is_in_use,omitempty"`
}

// LoadLocks is Load for the node's locks.
func LoadLocks(files base.FileSystem, replicaDirectory string) (stored StoredLocks, err error) {
	if err = loadFile(files, filepath.Join(replicaDirectory, locksFileName), &stored); err != nil {
		return StoredLocks{}, err
	}
	return stored, nil
}

// SaveLocks is Save for the node's locks.
func SaveLocks(files base.FileSystem, replicaDirectory string, stored StoredLocks) error {
	return saveFile(files, replicaDirectory, locksFileName, struct {
		header
		StoredLocks
	}{header{formatVersion}, stored})
}
