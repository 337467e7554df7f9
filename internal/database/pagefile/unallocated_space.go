package pagefile

import (
	"encoding/binary"
	"slices"
)

// SQLite's secure_delete does not clear the unallocated space of a b-tree page that it rebalances, which keeps copies of the cells
// that have moved. So WriteLayer.ClearsUnallocatedSpace clears it in each frame.
//
// Only its first byte tells a b-tree page from the other kinds. An overflow page and a trunk page of the free list start with a page
// number, whose first byte is below every type while the database has fewer than maxClearedPageCount pages. The pointer maps of
// auto_vacuum can start with any type.
const maxClearedPageCount = 1 << 24

// The types of b-tree pages.
const (
	interiorIndexPage, interiorTablePage = 2, 5
	leafIndexPage, leafTablePage         = 10, 13
)

// getUnallocatedSpace returns the bytes between the cell pointers and the cells, or nil for any other kind of page.
func getUnallocatedSpace(page []byte) []byte {
	start := 2 * int(binary.BigEndian.Uint16(page[3:]))
	switch page[0] {
	case interiorIndexPage, interiorTablePage:
		start += 12
	case leafIndexPage, leafTablePage:
		start += 8
	default:
		return nil
	}
	if end := int(binary.BigEndian.Uint16(page[5:])); start < end && end <= len(getContent(page)) {
		return page[start:end]
	}
	return nil
}

// clearUnallocatedSpace precedes stampFramePage, and like it cancels its change of the WAL's checksum in the filler.
func clearUnallocatedSpace(page []byte) {
	space, order := getUnallocatedSpace(page), binary.NativeEndian
	if !slices.ContainsFunc(space, func(value byte) bool { return value != 0 }) {
		return
	}
	before := walSum{}.extend(order, page)
	clear(space)
	after, filler := walSum{}.extend(order, page), page[len(page)-walSumBytes:]
	firstDelta := binary.BigEndian.Uint32(after[:]) - binary.BigEndian.Uint32(before[:])
	secondDelta := binary.BigEndian.Uint32(after[4:]) - binary.BigEndian.Uint32(before[4:])
	order.PutUint32(filler, order.Uint32(filler)-firstDelta)
	order.PutUint32(filler[4:], order.Uint32(filler[4:])+firstDelta-secondDelta)
}

// canClearPage stays false from the first large page number on, since the running transaction can store such numbers in any page.
func (l *WriteLayer) canClearPage(number uint32) bool {
	l.ClearsUnallocatedSpace = l.ClearsUnallocatedSpace && max(l.pageCount, number) < maxClearedPageCount
	return l.ClearsUnallocatedSpace
}
