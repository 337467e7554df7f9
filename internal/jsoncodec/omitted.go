package jsoncodec

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// A field with omitempty or omitzero can be absent because it is empty, or because the sender's type has it
// under another name. The document alone cannot tell the receiver which. So Marshal appends a trailer that
// lists the fields which the sender's type has and the document may lack.
//
// The trailer is a sorted sequence of hashes of field paths, written in base 4 with JSON's four whitespace
// characters as digits. Every JSON decoder ignores it, including that of an earlier release, whereas an
// additional member or a null would reach maps and custom unmarshalers. A document without a trailer is
// treated as omitting nothing, which can only make Unmarshal refuse more.
const (
	trailerDigits = " \t\n\r"
	digitBits     = 2
	digitsPerHash = 12
)

// pathHash identifies a field by the member names that lead to it, without array indexes and map keys.
type pathHash uint64

func hashName(name string) uint64 { return xxhash.Sum64String(strings.ToLower(name)) }

func (h pathHash) extend(nameHash uint64) pathHash {
	const multiplier = 0x9e3779b97f4a7c15 // It is odd, so that the product keeps all bits of h.
	return h*multiplier + pathHash(nameHash)
}

// omittedSet holds the leading bits of path hashes.
type omittedSet map[uint32]struct{}

func (h pathHash) truncate() uint32 { return uint32(h >> (64 - digitBits*digitsPerHash)) }

func (s omittedSet) contains(path pathHash) bool {
	_, ok := s[path.truncate()]
	return ok
}

func appendTrailer(document []byte, omitted omittedSet) []byte {
	document = slices.Grow(document, digitsPerHash*len(omitted))
	for _, hash := range slices.Sorted(maps.Keys(omitted)) {
		for index := digitsPerHash - 1; index >= 0; index-- {
			document = append(document, trailerDigits[hash>>(digitBits*index)%uint32(len(trailerDigits))])
		}
	}
	return document
}

func parseTrailer(trailer []byte) omittedSet {
	omitted := omittedSet{}
	for ; len(trailer) >= digitsPerHash; trailer = trailer[digitsPerHash:] {
		var hash uint32
		for _, digit := range trailer[:digitsPerHash] {
			hash = hash<<digitBits | uint32(strings.IndexByte(trailerDigits, digit))
		}
		omitted[hash] = struct{}{}
	}
	return omitted
}

// TrimTrailer returns the result of Marshal without its trailer, which is the result of json.Marshal.
func TrimTrailer(data []byte) []byte { return bytes.TrimRight(data, trailerDigits) }
