package checker

import (
	"encoding/base64"
	"encoding/binary"

	"github.com/gulmarfreight/callkernel/internal/base"
)

const (
	sketchRowCount    = 4
	sketchColumnCount = 40
	stateBits         = 8
)

// sketch is an invertible Bloom lookup table of claims. A caller's claim is added and a callee's is
// subtracted, so in the sum over all machines equal claims cancel. Its size is fixed, any
// difference leaves it non-zero, and up to about 100 differences can be listed by call id.
type sketch [sketchRowCount][sketchColumnCount]sketchCell

// sketchCell holds the sums of the weight, epoch, counter, fingerprint with state, and checksum.
type sketchCell [5]uint64

func newSketchCell(epoch, counter, fingerprint uint64) sketchCell {
	return sketchCell{1, epoch, counter, fingerprint, HashWords(HashWords(epoch, counter), fingerprint)}
}

func (c *sketchCell) addCell(other sketchCell, weight side) {
	for index := range c {
		c[index] += other[index] * uint64(weight)
	}
}

func (c claim) buildCell() sketchCell {
	return newSketchCell(uint64(c.callID.Epoch), uint64(c.callID.Counter), c.fingerprint<<stateBits|uint64(c.state))
}

func (s *sketch) addClaim(entry sidedClaim) {
	cell := entry.buildCell()
	for row := range s {
		s[row][HashWords(cell[4], uint64(row))%sketchColumnCount].addCell(cell, entry.side)
	}
}

func (s *sketch) addSketch(other *sketch) {
	for row := range s {
		for column := range s[row] {
			s[row][column].addCell(other[row][column], 1)
		}
	}
}

// removeClaim removes and returns a claim that is alone in a cell.
func (s *sketch) removeClaim() (entry sidedClaim, ok bool) {
	for row := range s {
		for _, sums := range s[row] {
			weight := side(sums[0])
			var cell sketchCell
			cell.addCell(sums, weight)
			if cell != newSketchCell(cell[1], cell[2], cell[3]) {
				continue
			}
			callID := base.CallID{Epoch: base.Epoch(cell[1]), Counter: base.RecordID(cell[2])}
			found := claim{callID, base.State(cell[3]), cell[3] >> stateBits}
			s.addClaim(sidedClaim{found, -weight})
			return sidedClaim{found, weight}, true
		}
	}
	return sidedClaim{}, false
}

// MarshalText implements encoding.TextMarshaler.
func (s sketch) MarshalText() ([]byte, error) {
	data, err := binary.Append(nil, binary.LittleEndian, &s)
	return base64.StdEncoding.AppendEncode(nil, data), err
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *sketch) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err == nil {
		_, err = binary.Decode(data, binary.LittleEndian, s)
	}
	return err
}
