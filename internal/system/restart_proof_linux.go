package system

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// The file of a restart proof has the synced and the pending checksum in the host's byte order, and then its storedProofOwner as JSON.
const (
	defaultProofDirectory = "/dev/shm"
	proofFilePrefix       = "callkernel-restart-proof-"
	proofChecksumBytes    = 16
	bootIDPath            = "/proc/sys/kernel/random/boot_id"
)

// proofOwner identifies the log whose checksums a proof holds. A copy of the log has another path or inode.
type proofOwner struct {
	BootID       string `json:"boot_id"`
	LogDirectory string `json:"log_directory"`
	fileID
}

// storedProofOwner adds the result of readAncestorIDs for LogDirectory. Commit 0579392 omits and ignores it.
type storedProofOwner struct {
	proofOwner
	Ancestors []fileID `json:"ancestors"`
}

// mappedProof is a RestartProof in a file on tmpfs.
type mappedProof struct {
	file            *os.File
	memory          []byte
	synced, pending *atomic.Uint64
}

func openRestartProof(directory, node, logDirectory string) (base.RestartProof, error) {
	directory = cmp.Or(directory, defaultProofDirectory)
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil {
		return nil, &fs.PathError{Op: "statfs", Path: directory, Err: err}
	}
	if fileSystem.Type != unix.TMPFS_MAGIC {
		return nil, fmt.Errorf("%s has the file system type %#x, and not tmpfs", directory, fileSystem.Type)
	}
	owner, err := readProofOwner(logDirectory)
	if err != nil {
		return nil, err
	}
	removeStaleProofs(directory)
	key := sha256.Sum256(fmt.Appendf(nil, "%d %q %q", os.Geteuid(), node, owner.LogDirectory))
	file, err := openPrivateFile(filepath.Join(directory, fmt.Sprintf("%s%x", proofFilePrefix, key[:16])), os.O_CREATE)
	if err != nil {
		return nil, err
	}
	if err := lockProofFile(file); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	memory, err := mapProofFile(file, owner)
	if err != nil {
		return nil, errors.Join(err, os.Remove(file.Name()), file.Close())
	}
	checksums := (*[2]atomic.Uint64)(unsafe.Pointer(&memory[0]))
	return &mappedProof{file: file, memory: memory, synced: &checksums[0], pending: &checksums[1]}, nil
}

func readProofOwner(logDirectory string) (proofOwner, error) {
	bootID, err := os.ReadFile(bootIDPath)
	if err == nil {
		logDirectory, err = filepath.Abs(logDirectory)
	}
	if err != nil {
		return proofOwner{}, err
	}
	id, err := readFileID(logDirectory)
	return proofOwner{BootID: string(bytes.TrimSpace(bootID)), LogDirectory: logDirectory, fileID: id}, err
}

// openPrivateFile refuses what another user can have created or written, since every user may write to /dev/shm.
func openPrivateFile(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|unix.O_NOFOLLOW|flags, base.FileMode)
	if err != nil {
		return nil, err
	}
	var status unix.Stat_t
	err = unix.Fstat(int(file.Fd()), &status)
	if err == nil && (status.Mode != unix.S_IFREG|base.FileMode || int(status.Uid) != os.Geteuid() || status.Nlink != 1) {
		err = fmt.Errorf("%s is not a regular file with mode %#o, owner %d and one link", path, base.FileMode, os.Geteuid())
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func lockProofFile(file *os.File) error {
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return &fs.PathError{Op: "lock", Path: file.Name(), Err: err}
	}
	return nil
}

// readStoredOwner returns the zero value if file is new or incomplete.
func readStoredOwner(file *os.File) (owner storedProofOwner) {
	const maxOwnerBytes = 8 * unix.PathMax
	if json.NewDecoder(io.NewSectionReader(file, proofChecksumBytes, maxOwnerBytes)).Decode(&owner) != nil {
		return storedProofOwner{}
	}
	return owner
}

// mapProofFile clears the checksums of any other owner. That write also allocates the mapped page, so a full tmpfs
// fails here, and not with SIGBUS at a later store.
func mapProofFile(file *os.File, owner proofOwner) ([]byte, error) {
	if readStoredOwner(file).proofOwner != owner {
		ancestors, err := readAncestorIDs(owner.LogDirectory)
		if err != nil {
			return nil, err
		}
		encoded, _ := json.Marshal(storedProofOwner{owner, ancestors}) // Strings and integers cannot fail.
		if _, err := file.WriteAt(append(make([]byte, proofChecksumBytes), encoded...), 0); err != nil {
			return nil, err
		}
	}
	// A mapping of the locked descriptor would hold the lock until the memory of a killed process is freed, which can be later than its exit.
	unlocked, err := openPrivateFile(file.Name(), 0)
	if err != nil {
		return nil, err
	}
	defer unlocked.Close()
	memory, err := unix.Mmap(int(unlocked.Fd()), 0, proofChecksumBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return memory, os.NewSyscallError("mmap", err)
}

func (p *mappedProof) LoadChecksums() (synced, pending uint64) {
	return p.synced.Load(), p.pending.Load()
}

func (p *mappedProof) StorePendingChecksum(checksum uint64) { p.pending.Store(checksum) }

func (p *mappedProof) StoreSyncedChecksum(checksum uint64) { p.synced.Store(checksum) }

func (p *mappedProof) Close() (err error) {
	if synced, pending := p.LoadChecksums(); synced == 0 && pending == 0 {
		if err = os.Remove(p.file.Name()); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	return errors.Join(err, unix.Munmap(p.memory), p.file.Close())
}
