package system

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// fileID identifies a file in every mount namespace of the host.
type fileID struct {
	Device uint64 `json:"device"`
	Inode  uint64 `json:"inode"`
}

func readFileID(path string) (fileID, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return fileID{}, &fs.PathError{Op: "stat", Path: path, Err: err}
	}
	return fileID{Device: uint64(status.Dev), Inode: status.Ino}, nil //nolint:unconvert // The type of Dev depends on the architecture.
}

// readAncestorIDs returns the ids of the directories above the absolute path, nearest first.
func readAncestorIDs(path string) (ids []fileID, _ error) {
	for path != filepath.Dir(path) {
		path = filepath.Dir(path)
		id, err := readFileID(path)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// isLogDeleted reports whether the log is missing from a directory that had it. Another container has other directories at those paths.
func (o storedProofOwner) isLogDeleted() bool {
	path := o.LogDirectory
	for _, expected := range o.Ancestors {
		if _, err := readFileID(path); !errors.Is(err, fs.ErrNotExist) {
			return false
		}
		path = filepath.Dir(path)
		if actual, err := readFileID(path); err == nil {
			return actual == expected && actual.Device == o.Device
		}
	}
	return false
}

// removeStaleProofs deletes this user's unlocked proofs whose logs have been deleted. It ignores errors, since each
// start tries again.
func removeStaleProofs(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), proofFilePrefix) {
			continue
		}
		file, err := openPrivateFile(filepath.Join(directory, entry.Name()), 0)
		if err != nil {
			continue
		}
		if readStoredOwner(file).isLogDeleted() && lockProofFile(file) == nil {
			_ = os.Remove(file.Name())
		}
		_ = file.Close()
	}
}
