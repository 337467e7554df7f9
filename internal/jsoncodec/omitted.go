package jsoncodec

import (
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/gulmarfreight/callkernel/internal/envelope"
)

// A field with omitempty or omitzero can be absent because it is empty, or because the sender's type has it under another
// name. The document alone cannot tell the receiver which. So envelope.Envelope.OmittedFields lists the fields which the
// sender's type has and the document may lack. The list also holds the marks of base64.go and moves.go.

// pathHash identifies a field by the member names that lead to it, without array indexes and map keys.
type pathHash uint64

func hashName(name string) uint64 { return xxhash.Sum64String(strings.ToLower(name)) }

func (h pathHash) extend(nameHash uint64) pathHash {
	const multiplier = 0x9e3779b97f4a7c15 // It is odd, so that the product keeps all bits of h.
	return h*multiplier + pathHash(nameHash)
}

// omittedSet holds the leading bits of path hashes, in ascending order.
type omittedSet []uint32

func (h pathHash) truncate() uint32 { return uint32(h >> (64 - envelope.HashBits)) }

func newOmittedSet(hashes []uint32) omittedSet {
	if slices.IsSorted(hashes) {
		return hashes
	}
	return slices.Sorted(slices.Values(hashes))
}

// omittedList collects the leading bits of path hashes, for which a map would cost more than the encoding of the document.
type omittedList []uint32

// addPath removes duplicates whenever the list is full, since each element of a slice repeats the same paths.
func (l *omittedList) addPath(path pathHash) {
	const minSpareCapacity = 16
	if len(*l) == cap(*l) {
		distinct := l.sortDistinct()
		*l = slices.Grow(distinct, max(len(distinct), minSpareCapacity))
	}
	*l = append(*l, path.truncate())
}

// sortDistinct reuses the array of l.
func (l *omittedList) sortDistinct() []uint32 {
	slices.Sort(*l)
	return slices.Compact(*l)
}

func (s omittedSet) contains(path pathHash) bool {
	_, isFound := slices.BinarySearch(s, path.truncate())
	return isFound
}
