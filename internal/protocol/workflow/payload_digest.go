package workflow

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/record"
)

// fingerprintBytes is the prefix of a stored digest that, from record.Format9 on, can be a fingerprint instead of a part of the sum.
const fingerprintBytes = 8

// PayloadDigest identifies the payload of a completion by its bytes, and by its value, which outlasts a change of its type.
type PayloadDigest struct {
	Sum [sha256.Size]byte
	// Fingerprints are hashes of the value: for its current type, and then for earlier ones.
	Fingerprints []uint64
}

// GetStored returns the value of record.Callback.Digest.
func (d PayloadDigest) GetStored(hasFormat9 bool) [sha256.Size]byte {
	if hasFormat9 && len(d.Fingerprints) > 0 {
		binary.BigEndian.PutUint64(d.Sum[:fingerprintBytes], d.Fingerprints[0])
	}
	return d.Sum
}

func (d PayloadDigest) matchesStored(stored [sha256.Size]byte) bool {
	return bytes.Equal(stored[fingerprintBytes:record.KeyDigestBytes], d.Sum[fingerprintBytes:record.KeyDigestBytes]) ||
		slices.Contains(d.Fingerprints, binary.BigEndian.Uint64(stored[:fingerprintBytes]))
}
