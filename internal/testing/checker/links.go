package checker

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
)

// maxLinkCount bounds the size of linkDigests. With more hosts, those with equal indexes modulo it share a link.
const maxLinkCount = 1024

// linkDigests has one word for each other host. Its upper 31 bits are the signed sum of the hashes of this host's
// claims on calls between the two, so the words of both ends sum to 0 if they agree.
//
// A callee also has claims on calls whose result the caller has not received, and there can be more of those than
// a summary can list. The lowest bit therefore says that this host has an unfinished call at the other one. Only
// such links are left out of the comparison.
type linkDigests []uint32

const linkHasUnfinished = 1

// movedLinks stands for every pair with a host whose instances have moved.
var movedLinks = [2]int{-1, -1}

func (d *linkDigests) addWord(hostIndex int, word uint32) {
	index := hostIndex % maxLinkCount
	if index >= len(*d) {
		*d = append(*d, make([]uint32, index+1-len(*d))...)
	}
	(*d)[index] = addLinkWords((*d)[index], word)
}

func addLinkWords(a, b uint32) uint32 {
	return (a&^linkHasUnfinished + b&^linkHasUnfinished) | (a|b)&linkHasUnfinished
}

func (d *linkDigests) addClaim(hostIndex int, entry sidedClaim) {
	d.addWord(hostIndex, uint32(entry.buildCell()[4]*uint64(entry.side))<<1)
}

func (d *linkDigests) markUnfinished(hostIndex int) { d.addWord(hostIndex, linkHasUnfinished) }

// checkLinks reports each pair of hosts that disagree although neither waits for the other.
func (s *Summary) checkLinks(summaries []Summary) {
	// The peers of an instance that has moved count it for its planned host, so all such links are compared as one.
	hasMoved := make(map[int]bool)
	for index := range summaries {
		if summaries[index].HasMovedInstances {
			hasMoved[summaries[index].HostIndex%maxLinkCount] = true
		}
	}
	words := make(map[[2]int]uint32)
	for index := range summaries {
		own := summaries[index].HostIndex % maxLinkCount
		for peer, word := range summaries[index].Links {
			pair := [2]int{min(own, peer), max(own, peer)}
			if hasMoved[own] || hasMoved[peer] {
				pair = movedLinks
			}
			words[pair] = addLinkWords(words[pair], word)
		}
	}
	maps.DeleteFunc(words, func(_ [2]int, word uint32) bool { return word&^linkHasUnfinished == 0 })
	for _, pair := range slices.SortedFunc(maps.Keys(words), func(a, b [2]int) int { return cmp.Or(a[0]-b[0], a[1]-b[1]) }) {
		if words[pair]&linkHasUnfinished != 0 {
			s.LinksNotCompared++
			continue
		}
		s.addViolation(G2, func() Violation {
			if pair == movedLinks {
				return Violation{Property: G2, Message: "hosts whose instances have moved disagree with their peers on calls that have finished"}
			}
			return Violation{Property: G2, Message: fmt.Sprintf("hosts %d and %d disagree on calls that have finished", pair[0], pair[1])}
		})
	}
}

// MarshalText implements encoding.TextMarshaler.
func (d linkDigests) MarshalText() ([]byte, error) {
	data, err := binary.Append(nil, binary.LittleEndian, []uint32(d))
	return base64.StdEncoding.AppendEncode(nil, data), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *linkDigests) UnmarshalText(text []byte) error {
	data, base64Err := base64.StdEncoding.AppendDecode(nil, text)
	*d = make(linkDigests, len(data)/4)
	_, err := binary.Decode(data, binary.LittleEndian, []uint32(*d))
	return errors.Join(base64Err, err)
}
