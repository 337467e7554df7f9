package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
)

// A datagram has a plain header, which is the id of its direction and a sequence number. The header
// is also the AES-GCM nonce, and so is authenticated. The ciphertext holds a kind byte, an
// acknowledged sequence number and the content.
const (
	// maxDatagramBytes fits the smallest MTU of IPv6, so that nothing is fragmented.
	maxDatagramBytes = 1200

	keyBytes        = 16
	idBytes         = 8
	headerBytes     = idBytes + 4
	prefixBytes     = 1 + 4
	tagBytes        = 16
	overheadBytes   = headerBytes + prefixBytes + tagBytes
	maxContentBytes = maxDatagramBytes - overheadBytes

	// maxSequence is the confidentiality limit of one key for packets of this size (RFC 9001, B.1.1).
	maxSequence = 1 << 28
)

type packetKind byte

// A probe and its answer are padded to maxDatagramBytes, so that they also test the MTU.
const (
	kindFrame packetKind = iota + 1
	kindProbe
	kindProbeAnswer
)

// packet is the plain text of a datagram.
type packet struct {
	kind                    packetKind
	sequence, ackedSequence uint32
	content                 []byte
}

// direction protects the datagrams that one end of a path sends.
type direction struct {
	id   uint64
	aead cipher.AEAD
}

// newDirection takes idBytes+keyBytes of secret.
func newDirection(secret []byte) (direction, error) {
	block, err := aes.NewCipher(secret[idBytes:])
	if err != nil {
		return direction{}, err
	}
	aead, err := cipher.NewGCM(block)
	return direction{id: binary.BigEndian.Uint64(secret), aead: aead}, err
}

// sealPacket encrypts p into buffer. No two calls may have the same p.sequence.
func (d direction) sealPacket(buffer *[maxDatagramBytes]byte, p packet) []byte {
	header := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer[:0], d.id), p.sequence)
	plain := append(binary.BigEndian.AppendUint32(append(header, byte(p.kind)), p.ackedSequence), p.content...)
	return d.aead.Seal(header, header, plain[headerBytes:], nil)
}

// openPacket decrypts data, which has at least overheadBytes, into new memory.
func (d direction) openPacket(data []byte) (packet, error) {
	plain, err := d.aead.Open(nil, data[:headerBytes], data[headerBytes:], nil)
	if err != nil {
		return packet{}, err
	}
	return packet{
		kind: packetKind(plain[0]), sequence: binary.BigEndian.Uint32(data[idBytes:]),
		ackedSequence: binary.BigEndian.Uint32(plain[1:]), content: plain[prefixBytes:],
	}, nil
}
