package archive

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/s2"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// FormatVersion is the version of the objects and their names.
const FormatVersion = 1

// An object is encoded as follows.
//
//	objectMagic (4 bytes), FormatVersion (1), 1 if it is encrypted and otherwise 0 (1)
//	if it is encrypted: the id of the key (8), a salt (24)
//	its content as an S2 block, or that sealed with AES-256-GCM: nonce (12), ciphertext, tag (16)
//	XXH64 of its name and everything before, little-endian (8)
//
// The key of an object is HKDF-SHA256 of the archive's key and the salt. Its name is the additional data. So neither form is
// accepted under the name of another object, service or id.
const (
	objectMagic       = "ckar"
	objectHeaderBytes = len(objectMagic) + 2
	checksumBytes     = 8
	// cipherOverheadBytes is the size of the nonce and the tag.
	cipherOverheadBytes = 28
	// maxContentBytes is far above any segment or part, and bounds the memory that a forged length takes.
	maxContentBytes = 64 << 20
)

// errNotEncrypted is in the error for an intact object without encryption that is read with a key.
var errNotEncrypted = errors.New("not encrypted")

func computeObjectChecksum(name string, data []byte) uint64 {
	digest := xxhash.New()
	_, _ = digest.WriteString(name) // A hash cannot fail.
	_, _ = digest.Write(data)
	return digest.Sum64()
}

// sealObject encodes content in buffer, which must be empty.
func sealObject(buffer []byte, name string, content []byte, keys Keys) []byte {
	buffer = slices.Grow(buffer, objectHeaderBytes+keyIDBytes+saltBytes+s2.MaxEncodedLen(len(content))+cipherOverheadBytes+checksumBytes)
	buffer = append(append(buffer, objectMagic...), FormatVersion, byte(min(len(keys), 1)))
	var salt [saltBytes]byte
	if len(keys) > 0 {
		id := keys[0].getID()
		_, _ = rand.Read(salt[:]) // It never fails.
		buffer = append(append(buffer, id[:]...), salt[:]...)
	}
	body := s2.Encode(buffer[len(buffer):cap(buffer)], content)
	if len(keys) > 0 {
		body = keys[0].newCipher(salt[:]).Seal(body[:0], nil, body, []byte(name))
	}
	buffer = buffer[:len(buffer)+len(body)]
	return binary.LittleEndian.AppendUint64(buffer, computeObjectChecksum(name, buffer))
}

// openObject returns the content of data, in buffer if that is large enough. It may overwrite data.
func openObject(buffer []byte, name string, data []byte, keys Keys) ([]byte, error) {
	end := len(data) - checksumBytes
	if end < objectHeaderBytes || !bytes.HasPrefix(data, []byte(objectMagic)) ||
		computeObjectChecksum(name, data[:end]) != binary.LittleEndian.Uint64(data[end:]) {
		return nil, newDamageError(name, "it does not match its checksum, or was copied from another name")
	}
	version, isEncrypted, body := data[len(objectMagic)], data[len(objectMagic)+1] != 0, data[objectHeaderBytes:end]
	switch {
	case version != FormatVersion:
		return nil, base.Errorf(base.CodeUnsupportedVersion, "object %s has version %d of the archive's format, but this release reads only version %d",
			name, version, FormatVersion)
	case isEncrypted:
		var err error
		if body, err = decryptBody(name, body, keys); err != nil {
			return nil, err
		}
	case len(keys) > 0: // Anyone who can write to the store could have made it.
		return nil, base.Errorf(base.CodePermissionDenied,
			"object %s is %w, so no key authenticates it; to accept it, omit the key file", name, errNotEncrypted)
	}
	if length, err := s2.DecodedLen(body); err != nil || length > maxContentBytes {
		return nil, newDamageError(name, "its length is invalid")
	}
	content, err := s2.Decode(buffer[:cap(buffer)], body)
	if err != nil {
		return nil, newDamageError(name, err.Error())
	}
	return content, nil
}

func decryptBody(name string, body []byte, keys Keys) ([]byte, error) {
	if len(body) < keyIDBytes+saltBytes {
		return nil, newDamageError(name, "it is too short")
	}
	id, salt, sealed := [keyIDBytes]byte(body), body[keyIDBytes:][:saltBytes], body[keyIDBytes+saltBytes:]
	index := slices.IndexFunc(keys, func(key Key) bool { return key.getID() == id })
	if index < 0 {
		return nil, base.Errorf(base.CodePermissionDenied,
			"object %s is encrypted with key %x; pass a key file that has it (--archive-key, ArchiveConfig.KeyFile)", name, id)
	}
	plain, err := keys[index].newCipher(salt).Open(sealed[:0], nil, sealed, []byte(name))
	if err != nil {
		return nil, newDamageError(name, "it fails its authentication")
	}
	return plain, nil
}

func newDamageError(name, cause string) error {
	return base.Errorf(base.CodeCorrupt, "the archive is damaged: object %s is invalid, because %s", name, cause)
}

func newMissingObjectError(name string) error {
	return base.Errorf(base.CodeCorrupt, "the archive is incomplete: object %s is missing", name)
}

// IsUnreadable reports whether err concerns the content of an object, so that no repetition of the request helps.
func IsUnreadable(err error) bool {
	code := base.GetCode(err)
	return code == base.CodeCorrupt || code == base.CodePermissionDenied || code == base.CodeUnsupportedVersion
}
