// Package binenc is the binary encoding that the wire and storage formats share. One [Coder] type
// encodes or decodes through pointers, so the layout of a struct is written once, as a sequence of
// calls, and the two directions cannot disagree.
package binenc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
)

const (
	fixed64Bytes = 8
	// maxPreallocatedElements bounds the allocation that a decoded count can cause before the
	// elements themselves have been decoded.
	maxPreallocatedElements = 64
)

var errInvalidVarint = errors.New("varint is truncated or exceeds 64 bits")

type (
	unsigned interface {
		~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64
	}
	signed interface {
		~int | ~int8 | ~int16 | ~int32 | ~int64
	}
)

// Coder encodes or decodes a sequence of values. An encoder never writes through the pointers that
// it is given, and never fails. After its first error, a decoder yields zero values.
type Coder struct {
	buffer []byte
	err    error
	// spareBytes is the memory that a decoder's slices and maps may still take, if isBounded.
	spareBytes int32
	isBounded  bool
	isDecoding bool
}

// NewEncoder returns a Coder that appends to buffer.
func NewEncoder(buffer []byte) Coder { return Coder{buffer: buffer} }

// NewDecoder returns a Coder that reads from data.
func NewDecoder(data []byte) Coder { return Coder{buffer: data, isDecoding: true} }

// An element of one byte can take hundreds once it is decoded. The longest list of any frame has a few thousand elements.
const (
	maxFrameElementBytes = 8 << 20
	// minElementBytes also covers what a small element points to.
	minElementBytes = 64
)

// NewFrameDecoder is NewDecoder for data from another process. It fails before its slices and maps exceed maxFrameElementBytes.
func NewFrameDecoder(data []byte) Coder {
	return Coder{buffer: data, isDecoding: true, isBounded: true, spareBytes: maxFrameElementBytes}
}

// reserveElements returns count, or sets the error and returns 0 if the decoder may not allocate that many elements.
func (c *Coder) reserveElements(count int, elementBytes uintptr) int {
	if !c.isBounded {
		return count
	}
	neededBytes := int64(count) * int64(max(elementBytes, minElementBytes))
	if neededBytes > int64(c.spareBytes) {
		c.setError(fmt.Errorf("with a list of %d elements, the frame needs more than %d bytes", count, maxFrameElementBytes))
		return 0
	}
	c.spareBytes -= int32(neededBytes)
	return count
}

// IsDecoding reports whether c came from NewDecoder.
func (c *Coder) IsDecoding() bool { return c.isDecoding }

// Buffer returns an encoder's output or a decoder's remaining input, which is empty after an error.
func (c *Coder) Buffer() []byte { return c.buffer }

// Err returns the first decoding error.
func (c *Coder) Err() error { return c.err }

func (c *Coder) setError(err error) {
	if c.err == nil {
		c.err = err
	}
	c.buffer = nil
}

// writeUvarint appends in place. Unlike binary.AppendUvarint, that stores only the buffer's length.
func (c *Coder) writeUvarint(value uint64) {
	for ; value >= 0x80; value >>= 7 {
		c.buffer = append(c.buffer, byte(value)|0x80)
	}
	c.buffer = append(c.buffer, byte(value))
}

func (c *Coder) readUvarint() uint64 {
	value, size := binary.Uvarint(c.buffer)
	if size <= 0 {
		c.setError(errInvalidVarint)
		return 0
	}
	c.buffer = c.buffer[size:]
	return value
}

// checkRemaining returns size, or sets the error and returns 0 if fewer bytes remain.
func (c *Coder) checkRemaining(size uint64) int {
	if size > uint64(len(c.buffer)) {
		c.setError(fmt.Errorf("length %d exceeds the %d remaining bytes", size, len(c.buffer)))
		return 0
	}
	return int(size)
}

func (c *Coder) readBytes(size uint64) []byte {
	end := c.checkRemaining(size)
	if end == 0 {
		return nil
	}
	data := c.buffer[:end:end]
	c.buffer = c.buffer[end:]
	return data
}

// Uint codes an unsigned integer as a varint.
func Uint[T unsigned](c *Coder, value *T) {
	if !c.isDecoding {
		c.writeUvarint(uint64(*value))
		return
	}
	wide := c.readUvarint()
	if uint64(T(wide)) != wide {
		c.setError(fmt.Errorf("value %d overflows %T", wide, T(0)))
		wide = 0
	}
	*value = T(wide)
}

// Int codes a signed integer as a zigzag varint.
func Int[T signed](c *Coder, value *T) {
	if !c.isDecoding {
		c.writeUvarint(uint64(int64(*value)<<1 ^ int64(*value)>>63))
		return
	}
	zigzag := c.readUvarint()
	wide := int64(zigzag>>1) ^ -int64(zigzag&1)
	if int64(T(wide)) != wide {
		c.setError(fmt.Errorf("value %d overflows %T", wide, T(0)))
		wide = 0
	}
	*value = T(wide)
}

// Fixed64 codes 8 little-endian bytes, which is shorter than a varint for a random id.
func Fixed64[T ~uint64 | ~int64](c *Coder, value *T) {
	if !c.isDecoding {
		c.buffer = binary.LittleEndian.AppendUint64(c.buffer, uint64(*value))
		return
	}
	*value = 0
	if data := c.readBytes(fixed64Bytes); data != nil {
		*value = T(binary.LittleEndian.Uint64(data))
	}
}

// String codes a length and that many bytes. Decoding does not allocate if *value already holds
// the decoded text.
func String[T ~string](c *Coder, value *T) {
	if !c.isDecoding {
		c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(*value))), *value...)
		return
	}
	if data := c.readBytes(c.readUvarint()); string(*value) != string(data) {
		*value = T(data)
	}
}

// Slice codes a count and each element. codeElement must produce at least one byte. An empty slice
// decodes as nil.
func Slice[T any](c *Coder, values *[]T, codeElement func(*Coder, *T)) {
	count := c.codeCount(len(*values))
	if c.isDecoding {
		*values, count = nil, c.reserveElements(count, reflect.TypeFor[T]().Size())
	}
	if count == 0 {
		return
	}
	// The argument of a function value escapes to the heap. The copy lets c stay on the stack.
	elementCoder := *c
	if c.isDecoding {
		*values = decodeElements(&elementCoder, count, codeElement)
	} else {
		for index := range *values {
			codeElement(&elementCoder, &(*values)[index])
		}
	}
	*c = elementCoder
}

func decodeElements[T any](c *Coder, count int, codeElement func(*Coder, *T)) []T {
	var zero T
	values := make([]T, 0, min(count, maxPreallocatedElements))
	for index := range count {
		values = append(values, zero)
		codeElement(c, &values[index])
		if c.err != nil {
			return nil
		}
	}
	return values
}

// codeCount encodes and returns count, or returns a decoded count that is at most the number of
// remaining bytes.
func (c *Coder) codeCount(count int) int {
	if c.isDecoding {
		return c.checkRemaining(c.readUvarint())
	}
	c.buffer = binary.AppendUvarint(c.buffer, uint64(count))
	return count
}

// Bool codes one byte, 0 or 1.
func (c *Coder) Bool(value *bool) {
	var number uint8
	if *value {
		number = 1
	}
	Uint(c, &number)
	if number > 1 {
		c.setError(fmt.Errorf("boolean has value %d", number))
	}
	if c.isDecoding {
		*value = number == 1
	}
}

// Bytes codes a length and that many bytes. The decoded slice aliases the input, has no spare
// capacity, and is nil if empty.
func (c *Coder) Bytes(value *[]byte) {
	if !c.isDecoding {
		c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(*value))), *value...)
		return
	}
	*value = c.readBytes(c.readUvarint())
}
