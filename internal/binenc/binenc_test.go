package binenc

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel/internal/base"
)

type record struct {
	flag     bool
	small    uint8
	large    uint64
	negative int64
	payload  []byte
	metadata map[string]string
	id       base.CallID
	position base.Position
	method   base.MethodName
	failure  *base.Error
	names    []string
}

func (r *record) codeFields(c *Coder) {
	c.Bool(&r.flag)
	Uint(c, &r.small)
	Uint(c, &r.large)
	Int(c, &r.negative)
	c.Bytes(&r.payload)
	c.StringMap(&r.metadata)
	c.CallID(&r.id)
	c.Position(&r.position)
	c.MethodName(&r.method)
	c.OptionalError(&r.failure)
	Slice(c, &r.names, String)
}

func encodeRecord(buffer []byte, r *record) []byte {
	encoder := NewEncoder(buffer)
	r.codeFields(&encoder)
	return encoder.Buffer()
}

func newFullRecord() record {
	return record{
		flag: true, small: math.MaxUint8, large: math.MaxUint64, negative: math.MinInt64,
		payload: []byte{0, 255}, metadata: map[string]string{"": "empty", "b": "", "a": "é"},
		id: base.CallID{Epoch: math.MaxUint64, Counter: 7}, position: base.Position{Epoch: 1, Commit: 300},
		method:  base.MethodName{Service: "payments", Name: "charge"},
		failure: &base.Error{Code: base.CodePanic, Message: "nil map"}, names: []string{"x", ""},
	}
}

func TestDecodingOverwritesEveryField(t *testing.T) {
	for _, pair := range [][2]record{{newFullRecord(), {}}, {{}, newFullRecord()}} {
		expected, decoded := pair[0], pair[1]
		decoder := NewDecoder(append(encodeRecord(nil, &expected), "rest"...))
		decoded.codeFields(&decoder)
		require.NoError(t, decoder.Err())
		require.Equal(t, expected, decoded)
		require.Equal(t, "rest", string(decoder.Buffer()))
		require.Len(t, decoded.payload, cap(decoded.payload), "an append must not overwrite the input")
	}
}

func TestEveryTruncationIsAnError(t *testing.T) {
	data := encodeRecord(nil, new(newFullRecord()))
	for length := range data {
		decoder := NewDecoder(data[:length])
		new(record).codeFields(&decoder)
		require.Error(t, decoder.Err(), "length %d", length)
	}
}

func TestInvalidInputIsRefused(t *testing.T) {
	const hugeVarint = "\xff\xff\xff\xff\xff\xff\xff\xff\x7f"
	for _, test := range []struct {
		data, expected string
		decode         func(*Coder)
	}{
		{"\x02", "boolean has value 2", func(c *Coder) { c.Bool(new(bool)) }},
		{"\x80\x02", "256 overflows uint8", func(c *Coder) { Uint(c, new(uint8)) }},
		{"\x81\x02", "-129 overflows int8", func(c *Coder) { Int(c, new(int8)) }},
		{"\xff" + hugeVarint, "exceeds 64 bits", func(c *Coder) { Uint(c, new(uint64)) }},
		{hugeVarint, "remaining bytes", func(c *Coder) { c.Bytes(new([]byte)) }},
		{hugeVarint, "remaining bytes", func(c *Coder) { c.StringMap(new(map[string]string)) }},
		{hugeVarint, "remaining bytes", func(c *Coder) { Slice(c, new([]int), Int) }},
		{"\x02\x01a\x00\x01a\x00", "not strictly ascending", func(c *Coder) { c.StringMap(new(map[string]string)) }},
	} {
		decoder := NewDecoder([]byte(test.data))
		test.decode(&decoder)
		Fixed64(&decoder, new(uint64)) // A later error must not replace the first.
		require.ErrorContains(t, decoder.Err(), test.expected)
	}
}

func TestEncodingDoesNotAllocate(t *testing.T) {
	source, buffer := newFullRecord(), make([]byte, 0, 1024)
	source.names = nil
	require.Zero(t, testing.AllocsPerRun(10, func() { encodeRecord(buffer, &source) }))
}
