package archive

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"strings"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/textfile"
)

const (
	keyBytes   = 32
	keyIDBytes = 8
	saltBytes  = 24
)

// Key is a secret from which the key of each object is derived.
type Key [keyBytes]byte

// Keys encrypts with its first element, and decrypts with any. Without one, objects are not encrypted.
type Keys []Key

// LoadKeys reads a file that has one key in hexadecimal or base64 on each line, except for empty lines and those that begin with '#'.
// It returns nil if path is empty.
func LoadKeys(path string) (keys Keys, _ error) {
	if path == "" {
		return nil, nil
	}
	content, err := textfile.Read(path)
	if err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "read the archive's key file: %w", err)
	}
	for index, line := range strings.Split(string(content), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		secret, err := hex.DecodeString(line)
		if err != nil {
			secret, err = base64.StdEncoding.DecodeString(line)
		}
		if err != nil || len(secret) != keyBytes {
			return nil, base.Errorf(base.CodeInvalidArgument,
				`line %d of %s is not a key of %d bytes in hexadecimal or base64; "openssl rand -hex %[3]d" prints one`, index+1, path, keyBytes)
		}
		keys = append(keys, Key(secret))
	}
	if len(keys) == 0 {
		return nil, base.Errorf(base.CodeInvalidArgument, `%s has no key; "openssl rand -hex %d" prints one`, path, keyBytes)
	}
	return keys, nil
}

func (k *Key) deriveBytes(salt []byte, purpose string, length int) []byte {
	derived, err := hkdf.Key(sha256.New, k[:], salt, "callkernel archive "+purpose, length)
	if err != nil {
		panic(err) // It refuses only lengths that this package does not use.
	}
	return derived
}

// getID identifies the key without revealing it.
func (k *Key) getID() [keyIDBytes]byte {
	return [keyIDBytes]byte(k.deriveBytes(nil, "key id", keyBytes))
}

// newCipher returns AES-256-GCM for the one object that has salt.
func (k *Key) newCipher(salt []byte) cipher.AEAD {
	block, err := aes.NewCipher(k.deriveBytes(salt, "object", keyBytes))
	if err != nil {
		panic(err) // The length of the key is valid.
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	if err != nil {
		panic(err) // The block is one of package aes.
	}
	return aead
}
