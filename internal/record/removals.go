package record

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/directory"
)

// RemovalDigest identifies the removed instances of one service, as of one lock. Its size does not depend on their number.
type RemovalDigest uint64

// ComputeRemovalDigest returns the digest of lock.Removed.
func ComputeRemovalDigest(lock *directory.Lock) RemovalDigest {
	sum := sha256.Sum256([]byte(lock.ID.String() + " " + lock.Service + " " + strings.Join(lock.Removed, " ")))
	return RemovalDigest(binary.LittleEndian.Uint64(sum[:]))
}
