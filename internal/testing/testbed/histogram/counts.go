package histogram

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
)

// Counts is a list of counters that grows on demand. Its JSON form is a string of varints, which keeps a
// host's summary small.
type Counts []int64

// Increment adds 1 to the counter at index.
func (c *Counts) Increment(index int) {
	c.growTo(index + 1)
	(*c)[index]++
}

// Get returns the counter at index, which is 0 beyond the end.
func (c Counts) Get(index int) int64 {
	if index >= len(c) {
		return 0
	}
	return c[index]
}

// Merge adds each counter of other to the one with the same index.
func (c *Counts) Merge(other Counts) {
	c.growTo(len(other))
	for index, count := range other {
		(*c)[index] += count
	}
}

func (c *Counts) growTo(length int) {
	if length > len(*c) {
		*c = append(*c, make([]int64, length-len(*c))...)
	}
}

// MarshalText implements encoding.TextMarshaler.
func (c Counts) MarshalText() ([]byte, error) {
	var data []byte
	for _, count := range c {
		data = binary.AppendUvarint(data, uint64(count))
	}
	return base64.StdEncoding.AppendEncode(nil, data), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Counts) UnmarshalText(text []byte) error {
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	for *c = nil; err == nil && len(data) > 0; {
		count, size := binary.Uvarint(data)
		if size <= 0 {
			return errors.New("a list of counts has an invalid varint")
		}
		*c, data = append(*c, int64(count)), data[size:]
	}
	return err
}
