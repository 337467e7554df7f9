package binenc

import (
	"errors"
	"slices"

	"github.com/gulmarfreight/callkernel/internal/base"
)

// stackKeyCount is the number of map keys that are sorted without a heap allocation.
const stackKeyCount = 8

var (
	errUnsortedKeys = errors.New("map keys are not strictly ascending")
	errUnknownFlag  = errors.New("an unknown flag is set")
)

// StringMap codes a count and the entries in ascending key order, so equal maps have equal
// encodings. An empty map decodes as nil.
func (c *Coder) StringMap(entries *map[string]string) {
	count := c.codeCount(len(*entries))
	if c.isDecoding {
		*entries = c.decodeEntries(c.reserveElements(count, minElementBytes))
		return
	}
	if count == 0 {
		return
	}
	keys := make([]string, 0, stackKeyCount)
	for key := range *entries {
		keys = append(keys, key)
	}
	slices.Sort(keys)
	for _, key := range keys {
		value := (*entries)[key]
		String(c, &key)
		String(c, &value)
	}
}

func (c *Coder) decodeEntries(count int) map[string]string {
	if count == 0 {
		return nil
	}
	entries := make(map[string]string, min(count, maxPreallocatedElements))
	var previousKey string
	for index := range count {
		var key, value string
		String(c, &key)
		String(c, &value)
		if index > 0 && key <= previousKey {
			c.setError(errUnsortedKeys)
		}
		if c.err != nil {
			return nil
		}
		entries[key], previousKey = value, key
	}
	return entries
}

// CallID codes the epoch and the counter.
func (c *Coder) CallID(id *base.CallID) {
	Fixed64(c, &id.Epoch)
	Uint(c, &id.Counter)
}

// Position codes the epoch and the commit.
func (c *Coder) Position(position *base.Position) {
	Fixed64(c, &position.Epoch)
	Uint(c, &position.Commit)
}

// MethodName codes the service and the name.
func (c *Coder) MethodName(method *base.MethodName) {
	String(c, &method.Service)
	String(c, &method.Name)
}

// OptionalError codes a presence flag and, for a non-nil error, its code and message.
func (c *Coder) OptionalError(value **base.Error) {
	isPresent := *value != nil
	c.Bool(&isPresent)
	if c.isDecoding {
		*value = nil
		if isPresent {
			*value = new(base.Error)
		}
	}
	if isPresent {
		String(c, &(*value).Code)
		String(c, &(*value).Message)
	}
}

// Array codes bytes whose count is fixed.
func (c *Coder) Array(value []byte) {
	if c.isDecoding {
		copy(value, c.readBytes(uint64(len(value))))
	} else {
		c.buffer = append(c.buffer, value...)
	}
}

// Flags codes flags as the bits of one number. One flag has the encoding of [Coder.Bool], so a format can add flags to a stored one.
func (c *Coder) Flags(flags ...*bool) {
	var bits uint64
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	if Uint(c, &bits); !c.isDecoding {
		return
	}
	if bits>>len(flags) != 0 {
		c.setError(errUnknownFlag)
	}
	for index, flag := range flags {
		*flag = bits>>index&1 != 0
	}
}
