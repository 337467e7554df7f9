package pagefile

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"math/bits"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/bufferpool"
)

// The changes of one commit are encoded as follows. Fixed-size numbers are little-endian.
//
//	version (1 byte), log2 of the page size (1), the database's checksum before (8) and after (8), page count (4)
//	for each page, in ascending order:
//	    2 * (its number - the previous one's), plus 1 if the page starts as zeros (uvarint)
//	    its new checksum (8)
//	    for each changed range: its length (uvarint), the gap before it (uvarint), its new bytes
//	    0
//	CRC-32C of everything before (4)
//
// Lengths and gaps count words. The bytes are absolute values, so changes can be applied again over a later state.
const (
	changesVersion     = 1
	changesHeaderBytes = 22
	afterOffset        = 10
	wordBytes          = 8
	// skipBytes is the size of the blocks that appendPage compares at once.
	skipBytes = 128
	// sampleStrideBytes is the distance between the words that isRewritten compares. It is no power of two, which rows can be.
	sampleStrideBytes = 17 * wordBytes
)

var (
	castagnoliTable     = crc32.MakeTable(crc32.Castagnoli)
	errMalformedChanges = base.Errorf(base.CodeCorrupt, "the changes of a commit are malformed")
)

// changesEncoder builds the changes of one commit.
type changesEncoder struct {
	data       []byte
	lastNumber uint32
	// crc covers the slices that precede data.
	crc uint32
}

func (e *changesEncoder) begin(pageBytes int, before uint64, pageCount uint32) {
	*e = changesEncoder{data: append(e.data[:0], changesVersion, byte(bits.TrailingZeros(uint(pageBytes))))}
	e.data = binary.LittleEndian.AppendUint64(e.data, before)
	e.data = binary.LittleEndian.AppendUint64(e.data, 0)
	e.data = binary.LittleEndian.AppendUint32(e.data, pageCount)
}

// release invalidates the changes, and frees a large buffer.
func (e *changesEncoder) release() { e.data = bufferpool.Reset(e.data) }

// appendPage encodes how page differs from stored. If that is nil or shares little with page, it encodes the whole page.
func (e *changesEncoder) appendPage(number uint32, stored, page []byte, checksum uint64) {
	tag := uint64(number-e.lastNumber) << 1
	if stored == nil || isRewritten(stored, page) {
		tag, stored = tag|1, zeroWindow[:]
	}
	data := binary.LittleEndian.AppendUint64(binary.AppendUvarint(bufferpool.Grow(e.data, 2*len(page)), tag), checksum)
	content := getContent(page)
	stored = stored[:len(content)]
	for previousEnd := 0; ; {
		start := findDifference(stored, content, previousEnd)
		if start == len(content) {
			break
		}
		end := start + wordBytes
		for end < len(content) && !isWordEqual(stored, content, end) {
			end += wordBytes
		}
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(end-start)/wordBytes), uint64(start-previousEnd)/wordBytes)
		data = append(data, content[start:end]...)
		previousEnd = end
	}
	data = append(data, 0)
	e.data, e.lastNumber = data, number
}

// isRewritten estimates whether page is about as short against zeros as against stored, which a follower then need
// not read. SQLite zeroes each free page that it reuses, so the difference would consist mostly of zeros.
func isRewritten(stored, page []byte) bool {
	var keptCount, clearedCount, replacedCount int
	for offset := 0; offset < len(page)-TrailerBytes; offset += sampleStrideBytes {
		switch before, after := binary.LittleEndian.Uint64(stored[offset:]), binary.LittleEndian.Uint64(page[offset:]); {
		case before == 0:
		case after == before:
			keptCount++
		case after == 0:
			clearedCount++
		default:
			replacedCount++
		}
	}
	return clearedCount+replacedCount/8 > keptCount
}

func isWordEqual(a, b []byte, offset int) bool {
	return binary.LittleEndian.Uint64(a[offset:offset+wordBytes]) == binary.LittleEndian.Uint64(b[offset:offset+wordBytes])
}

// findDifference returns the offset of the first word from offset on in which a and b differ, or their length.
func findDifference(a, b []byte, offset int) int {
	for offset+skipBytes <= len(a) && bytes.Equal(a[offset:offset+skipBytes], b[offset:offset+skipBytes]) {
		offset += skipBytes
	}
	for offset < len(a) && isWordEqual(a, b, offset) {
		offset += wordBytes
	}
	return offset
}

// setAfter must precede the first takeSlice.
func (e *changesEncoder) setAfter(after uint64) {
	binary.LittleEndian.PutUint64(e.data[afterOffset:], after)
}

// takeSlice removes and returns the encoded bytes, which are valid until the next appendPage.
func (e *changesEncoder) takeSlice() []byte {
	slice := e.data
	e.data, e.crc = e.data[:0], crc32.Update(e.crc, castagnoliTable, slice)
	return slice
}

// finish returns changes that are valid until the next begin or release.
func (e *changesEncoder) finish(after uint64) []byte {
	e.setAfter(after)
	return e.takeLastSlice()
}

func (e *changesEncoder) takeLastSlice() []byte {
	e.data = binary.LittleEndian.AppendUint32(e.data, crc32.Update(e.crc, castagnoliTable, e.data))
	return e.data
}

// Changes is the parsed form of a commit's changes.
type Changes struct {
	// Before and After are the checksums of the whole database.
	Before, After uint64
	pageBytes     int
	pageCount     uint32
}

// pageEdit is the change of one page. Its ranges are validated and still encoded.
type pageEdit struct {
	number        uint32
	startsAsZeros bool
	checksum      uint64
	ranges        []byte
}

// ParseChanges fails with CodeCorrupt unless data is intact.
func ParseChanges(data []byte) (Changes, error) { return parseChanges(data, func(pageEdit) {}) }

func parseChanges(data []byte, visit func(pageEdit)) (Changes, error) {
	end := len(data) - crc32.Size
	switch {
	case end < changesHeaderBytes:
		return Changes{}, errMalformedChanges
	case crc32.Checksum(data[:end], castagnoliTable) != binary.LittleEndian.Uint32(data[end:]):
		return Changes{}, base.Errorf(base.CodeCorrupt, "the %d bytes of a commit's changes do not match their checksum", len(data))
	}
	changes, err := parseHeader(data)
	var edit pageEdit
	for rest := data[changesHeaderBytes:end]; err == nil && len(rest) > 0; {
		if edit, rest, err = changes.parsePage(rest, edit.number); err == nil {
			visit(edit)
		}
	}
	return changes, err
}

// parseHeader requires changesHeaderBytes of data.
func parseHeader(data []byte) (Changes, error) {
	if data[0] != changesVersion {
		return Changes{}, base.Errorf(base.CodeUnsupportedVersion, "the changes of a commit have version %d, expected %d", data[0], changesVersion)
	}
	changes := Changes{
		Before: binary.LittleEndian.Uint64(data[2:]), After: binary.LittleEndian.Uint64(data[afterOffset:]),
		pageBytes: 1 << data[1], pageCount: binary.LittleEndian.Uint32(data[afterOffset+8:]),
	}
	if !isPageSize(changes.pageBytes) || changes.pageCount == 0 || changes.pageCount == math.MaxUint32 {
		return Changes{}, errMalformedChanges
	}
	return changes, nil
}

// parsePage returns the edit at the start of data, which follows that of the page previousNumber.
func (c *Changes) parsePage(data []byte, previousNumber uint32) (edit pageEdit, rest []byte, err error) {
	tag, tagBytes := binary.Uvarint(data)
	if tagBytes <= 0 || tag < 2 || tag>>1 > uint64(c.pageCount-previousNumber) || len(data) < tagBytes+8 {
		return edit, nil, errMalformedChanges
	}
	ranges := data[tagBytes+8:]
	length := visitRanges(ranges, c.pageBytes, func(int, []byte) {})
	if length < 0 {
		return edit, nil, errMalformedChanges
	}
	return pageEdit{
		number: previousNumber + uint32(tag>>1), startsAsZeros: tag&1 != 0, checksum: binary.LittleEndian.Uint64(data[tagBytes:]), ranges: ranges[:length],
	}, ranges[length:], nil
}

// visitRanges returns the length of the encoded ranges at the start of data, or -1 if they are malformed.
func visitRanges(data []byte, pageBytes int, visit func(offset int, content []byte)) int {
	wordCount := uint64(pageBytes-TrailerBytes) / wordBytes
	for rest, end := data, uint64(0); ; {
		length, lengthBytes := binary.Uvarint(rest)
		if lengthBytes <= 0 {
			return -1
		}
		if rest = rest[lengthBytes:]; length == 0 {
			return len(data) - len(rest)
		}
		gap, gapBytes := binary.Uvarint(rest)
		if gapBytes <= 0 || gap > wordCount || length > wordCount || end+gap+length > wordCount || length*wordBytes > uint64(len(rest)-gapBytes) {
			return -1
		}
		content := rest[gapBytes:][:length*wordBytes]
		visit(int(end+gap)*wordBytes, content)
		rest, end = rest[gapBytes+len(content):], end+gap+length
	}
}

// apply leaves the local fields of page 1 as they are.
func (e *pageEdit) apply(page []byte) {
	header := Header(page)
	if e.startsAsZeros {
		clear(page)
	}
	visitRanges(e.ranges, len(page), func(offset int, content []byte) { copy(page[offset:], content) })
	if e.number == 1 {
		(*Header)(page).copyLocalFields(&header)
	}
	storeChecksum(e.number, page, e.checksum)
}
